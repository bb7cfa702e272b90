# 5413. Shrinking hid damage, and raised on sound photos

**Found by.** A review of what the documents admitted at db498c4a. An independent trial as a new user at db498c4a.

**How it showed.** With `shrink=True`, JPEGs that had lost 4 KiB got exact answers. A turned photo with one mistyped EXIF field raised `TypeError`, and lost its album.

**The cause.** Pillow hides libjpeg's warnings. Its `exif_transpose` writes all of the EXIF again.

**The fix.** The client has the executable check a file before it sends a shrunk copy, and otherwise sends the file as it is. That holds for a JPEG that Pillow has only opened too. It turns pixels itself. A strict mode of Pillow's would have been cheaper, but there is none.

**The test.** `tests/test_shrinking.py`.

**The cost.** For a JPEG of 12 megapixels, 56 ms of CPU beside the 196 that shrinking takes. An AVIF is shrunk only where the client's machine has libheif.
