# 244. A JPEG that was cut off got a label

**How it showed.** With its retry appended, a broken upload was painted grey, and 43 of 50 had another label.

**The cause.** Any later `FF D9` was taken for the file's end, and the decoder was lenient.

**The fix.** We walk the scans to the end marker, and the decoder is strict from the first scan on. Even then it accepts an early end of a
progressive scan, so that scan is followed by bits that are no code, which costs a copy of such files. A progressive file that ends cleanly
between two scans is a valid photo with less detail, and is still answered.
A WebP has no checksum, so it is refused if its own first bytes come again within its length. Other damage that still decodes cannot be seen.

**The test.** `test_a_jpeg_that_was_cut_off_is_refused_whatever_follows`. It failed without the fix, and the review's reproduction no longer
shows the bug. `test_odd_but_sound_photos_are_answered` guards the other side.

**The attack.** An independent attempt cut JPEGs of many kinds at many places. No baseline one was answered unless it was made up with many zeros, but progressive ones that were cut at a
marker were, and entry 440 refuses those. Of 495 of Pillow's test images and 88 sample photos from cameras and editors, this fix newly refused one,
which libjpeg calls corrupt too.
