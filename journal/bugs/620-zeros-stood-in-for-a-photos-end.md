# 620. Zeros stood in for the end of a photo

**How it showed.** A JPEG or a WebP that was cut off, and made up to its length with zeros, got a label. That is what a file looks like if its room was reserved and never filled.

**The cause.** Zeros are sound codes, and neither format has a checksum.

**The fix.** In a JPEG, the file's own tables say what zeros mean. Unless that is a flat area, a long run of them would be block after block of equal coefficients. We write ones over the rest of
such a run, which the decoder refuses if it reads them, and skips if they were padding. A WebP that ends in zeros is first decoded without 64 of them, and refused if that works, since no encoder adds
bytes that it does not need. That costs a second decoding, for such files only.

Two stricter rules were tried, and refused sound files: any long run of zeros in a lossless WebP (the quickest setting of libwebp writes those), and runs in a progressive JPEG's narrow bands (a pattern of dots has those).
As it stands, none of 5,368 sound files is refused. They were sample photos and drawn patterns, from libjpeg-turbo, mozjpeg and libwebp with many settings.

| Answered, of sample photos with | zeros to the end | 4 KiB of zeros within |
|---|--:|--:|
| JPEG: plain, optimised, progressive and mozjpeg's | 1 of 79 | 1 of 79 |
| Lossy WebP | 0 of 17 | 17 of 17 |
| Lossless WebP | 0 of 21 | 15 of 21 |

A later rule closed most of the rest. Zeros within a file make more pixels than the bytes that they replace, so the decoder ends early. A file with a run that may be a flat area is therefore first decoded without the last 16 bytes
of that data, and refused if that works. Sound files with such a run, like a picture on a plain ground, pay for that second decoding. None of 2,376 was refused, of which 1,575 had 64 zeros in a row.

| Answered, with 512 or 4,096 zeros within | Before | After |
|---|--:|--:|
| Lossy WebP | 136 of 144 | 0 |
| Lossless WebP | 38 of 72 | 5, all with 512 |
| Optimised JPEG | 28 of 96 | 0 |
| Progressive JPEG | 11 of 96 | 6 |

Each scan of a progressive JPEG is now followed by ones too, where only the last was, since the decoder took an early end of any scan for blank blocks. `test_each_scan_of_a_progressive_jpeg_must_be_whole` failed without that.

**What is left.** Zeros that mean a flat area and last to the end of a JPEG are byte for byte a sound file of a picture that ends in one, with padding. So is a file whose zeros make just as many pixels as were lost. Only a checksum from the sender could tell.
The holes that still passed in progressive JPEGs were all in scans that refine the last bits. Those bits are not coded, so ones there make no decoder fail.

**The test.** `test_a_jpeg_that_was_cut_off_and_made_up_with_zeros_is_refused` and `test_zeros_do_not_stand_in_for_the_end_of_a_photo` in `tests/test_hostile_photos.py` failed without the fix.
So did the two tests of zeros in the middle, until the later rule. `test_a_photo_may_have_zeros_for_a_flat_area_or_as_padding` guards the other side, and the last test there shows what is left, and is expected to fail.

**The attack.** An independent attempt sent a real frontend 4,123 sound files: stripes, grids, dots, ramps and screens of text, with and without noise, as JPEGs and WebPs of many settings. None was refused.

A second attempt sent 3,937 drawn pictures: flat, boxed, screens, dots and ramps, as JPEGs and WebPs of random settings, some with alpha, restarts, padding or stray bytes. [Five with stray bytes were refused](862-stray-bytes-passed-for-an-unread-end.md).
No frontend failed on 135,480 mutated files. On another photo, about a fifth of the holes in progressive JPEGs passed. The advised `timeout` [did not count the second decoding](947-advice-left-out-the-second-decoding.md).
