# A phone's first JPEG was late

Found by an independent test of [2124](2124-whole-jpegs-by-default.md), and left open by [2327](2327-a-phones-jpeg-was-late.md). A photo of 12 megapixels was decoded into 35 MiB, and after a few quiet seconds all of those pages were new.

Keeping them for good would cost every frontend that memory, and would not help a second photo at the same time. So a baseline JPEG is now decoded in strips of a megapixel, and each goes through the resize's first pass at once. Across, the library does that. Downwards, as for a phone held upright, it cannot carry a sum from strip to strip, and resizing in bands would let each band choose its own precision. So that pass is ours, with the library's rounding. On 600 random sizes, recipes and orientations the pixels are the same to the bit.

These are median milliseconds from upload to answer, for 2.9 MB, a trivial model and timm's recipe. Three release builds took turns on three cores of a busy machine, with six first photos and 30 later ones each.

| | First after 5 s | Later | Sideways, first | Sideways, later |
|---|--:|--:|--:|--:|
| Release 0.4, which reduces it | 45 | 41 | 43 | 32 |
| Before | 81 | 45 | 88 | 47 |
| Now | 54 | 46 | 59 | 47 |

The slowest first photo took 105 ms before, and 70 now. Tests: `test_a_phones_first_jpeg_waits_for_few_new_pages`, in which a frontend grew by 48 MiB before, and `strips_give_the_pixels_that_the_whole_photo_does`.

**Cost.** 140 lines that must keep rounding as the library does. A photo still reserves memory for all of its pixels.

**Still open.** Any such photo takes 5 to 15 ms longer than a reduced one, since it has 16 times the pixels to compute. `test_it_leaves_the_model_as_much_time_as_a_reduced_one` compares forecasts that come from the header alone, so no clock can make it pass.
