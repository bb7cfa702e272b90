# HEICs and AVIFs as cameras write them

Found by an independent test of photos at 5ad347da, on made and on public files. We had only made ones, and tried each with libheif 1.15.1 and 1.23.1. The tests are in `tests/test_heif_layouts.py`.

- **A new iPhone's photo was called damaged.** Its gain map and EXIF each refer to two images, which libheif 1.15 rejects. The library now gets a copy without those references.
- **48 megapixels were too large, and a large AVIF crashed its decoder.** The forecast of memory took the depth from any image in the file, and ignored the sampling. It now reads the main image's own configuration. At 12 megapixels we measured, in bytes a pixel: 5.8 for tiles in 8 bits and 4:2:0, 8.8 with more colour, 11.5 and 15.6 for those in 10 bits, up to 3.8 more without tiles, and 14.8 to 17.9 for an 8-bit AVIF. A deep AVIF's figure is an estimate.
- **Limited range was washed out.** libheif never stretches greys, which were 4.4 levels off, so we do. A box that claims the full range for a stream that says otherwise, as libheif reports of Sony's files, gave 6.8 levels. A stream that describes its colours now wins. All are now under 1.
- **A picture that ended before its data was answered.** Each stream is now read again with its last 32 bytes changed, and refused if nothing shows. That adds about a third to the time. Of 400 files with text or noise in their stream, 34 were answered, and now 10. By that check, those end where their pictures do.

The cost is that third. That of the other fixes was not measured.
