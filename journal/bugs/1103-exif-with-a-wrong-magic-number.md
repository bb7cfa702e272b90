# 1103. EXIF with a wrong magic number turned a photo

**How it showed.** An independent check of the clients found it. A frontend turned a JPEG that Pillow, and so `train`, leaves as it is.

**The cause.** We read the two bytes that give the order of bytes, and not the two after them.

**The fix.** We take the starts that Pillow takes. After any other the photo stays as it is, whatever its XMP says, as in Pillow.

**The test.** `test_a_frontend_gives_the_model_the_pixels_that_training_did` in `tests/test_pixels.py` has seven more files for this, and failed without the fix.

**The attack.** An independent check found that EXIF of under eight bytes still let the XMP turn a photo, and that `train` crashed on a PNG whose EXIF starts as a BigTIFF's. Both are mended, with a file and a test more.
