# 7409. Sound photos were refused

**Found by** a review of what the documents admitted at db498c4a.

**Cause.** Each was refused because some program reads it otherwise, or because we could not see damage in it. But each has one right picture, and the rule is only that no file gets other pixels than its own.

| File | Fix | Why no damaged file gets other pixels |
|---|---|---|
| A PNG with a stale checksum in a text or a hint | Answered. | Such a chunk changes no pixel, unless it once said which way is up. So its keyword must be well formed and unlike the three that can, and it may hold no other chunk's name, as it would if its length had grown. EXIF, XMP and unknown chunks still need their checksums. |
| A grey PNG of 16 bits | Scaled to 8, as colour ones are. | Pillow clips it to white, which is not its picture. |
| An iOS app's PNG | It gets zlib's start and end, and its colours are put in order and divided by alpha. | Its own chunks keep their checksums. |
| An AVIF or HEIC in full-range YCgCo | Our own planes convert it, for stored bundles too. An AVIF is within 2 levels of Pillow's. | The matrix is the standard's. |
| A lossless WebP with a simple code that falls or repeats | The code is rewritten as libwebp would write it. | It is valid, and gets Pillow's very pixels. |
| An arithmetic JPEG that is progressive or has restart markers | We read every decision, and each part must end with its blocks. | That is the check that a Huffman JPEG gets. It replaces decoding three times with other ends, which could judge only one part. |

**Checked** on 120 real photos in four arithmetic forms: all have the plain file's pixels. Of 1,920 damaged copies, we at first answered three with a byte or two left over in a part, so none is now allowed. `djpeg` finds no fault in the coded data of the others that are answered, which are 3%. Of 3,600 lossless WebPs with a flipped bit, the 791 that are answered have Pillow's pixels.

**Test.** The PNGs' and the WebP's in `test_pixels.py`, with `test_no_flipped_bit_hides_the_text_that_turns_a_png`. The matrix 8 in `test_heif_colours.py`. `test_it_may_have_several_parts`, which was an expected failure, and `test_each_of_its_parts_must_end_with_its_blocks`.

**Cost.** None for a file that was answered before. While frontends of 0.6 run, they refuse what newer ones answer. Our iOS files were made by the test, and none came from an app.

**Left: irregular bytes before a JPEG's end marker.** No fix is possible. Cut a photo, and fill its place with other data, as an upload that is resumed wrongly does. If those bytes happen to be sound codes, the decoder finishes the picture with them, and the rest is left over. That file is, byte for byte, a whole JPEG of the spoiled picture with stray bytes. So whatever answers one answers the other, with pixels that nobody sent. Both are invalid, so we refuse both. `test_irregular_bytes_may_come_before_the_end_marker` stays an expected failure.
