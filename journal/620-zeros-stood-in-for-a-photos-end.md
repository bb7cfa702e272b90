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

**What is left.** Where zeros mean a flat area, the damaged file is a valid one of a picture with such an area, and nothing in it says that another picture was meant. Only a checksum from the sender could.

**The test.** `test_a_jpeg_that_was_cut_off_and_made_up_with_zeros_is_refused` and `test_zeros_do_not_stand_in_for_the_end_of_a_photo` in `tests/test_hostile_photos.py` failed without the fix.
`test_a_photo_may_have_zeros_for_a_flat_area_or_as_padding` guards the other side, and the last test there shows what is left, and is expected to fail.

**The attack.** An independent attempt sent a real frontend 4,123 sound files: stripes, grids, dots, ramps and screens of text, with and without noise, as JPEGs and WebPs of many settings. None was refused.
