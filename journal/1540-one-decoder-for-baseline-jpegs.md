# 1540. One decoder for baseline JPEGs, at every scale

**Problem.** In the real job every millisecond of decoding comes out of a deadline of 30 to 40. A small photo cost as much as in `7f21f53`, and a
12-megapixel one 0.66 to 0.88. Our own decoder ([1361](1361-a-cameras-jpeg-at-a-quarter.md)) served only reduced photos under a recipe.

**The roofline.** A photo of the real job has 126 kB, or by estimate 200,000 codes. Each lookup waits for the one before: a load and two shifts, 7 cycles.
At 1.6 codes a lookup that is 0.9 million cycles, and each of 8,900 blocks adds a mispredicted end. So one stream cannot be read in much under 0.3 ms, and we take 0.5.

| Option | |
|---|---|
| libjpeg-turbo, scaled and cropped | An earlier trial took 0.83 of our time for a small photo and 0.57 for 12 megapixels, with its assembly. That needs cmake and nasm, which a fresh clone does not have, and it leaves the skipped rows unchecked. |
| zune-jpeg for all but reduced photos, as before | 44% of its time is reading codes, and it has no crop. |
| **Our decoder at every scale** | Chosen. It is quicker than the library's trial on both counts, in safe Rust. |

**What it does.**
- A lookup gives two codes. The second value may end beyond the 11 bits that were looked at: once its sign is known, the rest is a masked addition. So large coefficients take no slow path.
- Coefficients go to sixteen blocks side by side, one in each lane, so the transform moves nothing between lanes. libjpeg's exact transforms are linear in whole numbers,
  so one small matrix for each scale gives the very same samples. That replaced the float transform, whose pixels under a recipe (an unreleased format) moved by a rounding: 3% of the values, with the same mean distance from a full decoding, 0.20 levels.
- Only the units that the crop and its filter reach are transformed and coloured. Every code is still read.
- Tables are filled by ranges. Searching for each entry, as before, suits only large photos.

**Numbers.** Decoding and resizing for EfficientNet-Lite2's bundle, in ms: the best of five for each photo, in turns, with link-time optimisation, on a busy machine.

| | `7f21f53` | Now | With AVX2 only, in another turn |
|---|--:|--:|--:|
| 250 ImageNet photos, mean | 1.74 | 1.05 | 1.02 against 1.59 |
| The slowest of them (3.6 megapixels) | 8.8 | 3.9 | 3.6 against 7.8 |
| 1600x1200 | 6.7 | 2.6 | 3.3 against 8.1 |
| 12 megapixels, 2.3 MB | 59 | 19 | 22 against 67 |

The large photos are mosaics, many of which `7f21f53` decoded twice. Rows were identical to those of the code before on those 250 photos and on 700 generated ones of every sampling, orientation
and coding, cropped and squeezed, at each scale. Of 3,600 damaged copies, ours refused 4 more than zune-jpeg and accepted none that it refused. At first it accepted 17, all with a damaged
table or scan header, so such files now go to zune-jpeg.

**A smaller job's row** was encoded on another thread even when that was a copy of 6 us. Encoding is now done in place if it is forecast at under 0.35 ms, which covers any crop and one shrunk photo of 260 pixels (0.3 ms).

**What did not work.** [A resampler of our own](1540-own-resampler.patch) turned strips on their side so that both passes add whole vectors. It gave the same pixels, and shrank a tile in 0.2 ms,
but a photo was no quicker, and under a recipe slower. We had been misled by a build without link-time optimisation, in which `fast_image_resize` is seven times slower.
