# 3922. A photo is resized as it is decoded

**The problem.** Decoding a JPEG takes about as long as a quick model does. A profile of 1,600-pixel photos gave 43% to the codes, 12% to the transform, 10% to colours, 18% to resizing, and 7% to clearing and faulting in strips. App-sized photos were much the same.

**The limit.** The loop that reads codes takes 19 instructions for a pair of coefficients, and each lookup waits for the last. We found nothing to remove there. So the least is about 0.45 of the time before, if all else were free.

**The design.** A decoder hands over one line at a time, as planes. Our own resizer keeps a ring of the lines that its filter reaches. Its pass across transposes sixteen lines into a vector's lanes, so that both passes are products of pairs with no gathering. It rounds as fast_image_resize does, which a test holds it to. That library remains only for reduced JPEGs.

Times are beside the code before, in one process, in turns, as each file's best of three to five on busy cores of a Zen 5. The two figures are for a version without a recipe and with one.

| Step, each with those before | App-sized | 1,600 px | Progressive |
|---|--:|--:|--:|
| Lines and planes, colours in 16 bits, a factored transform | 0.91, 0.90 | 0.83, 0.89 | |
| Blocks outside the crop are read without being stored or transformed | 0.85, 0.81 | 0.75, 0.85 | 0.93, 0.98 |
| A loop for each kind of progressive scan, with `pdep` and masks to refine a block | | | 0.63, 0.64 |
| All of it, with AVX2 only | 0.88, 0.86 | 0.74, 0.84 | 0.66, 0.72 |

We made the first row's three changes together, and did not time them apart. An app-sized photo now takes 1.0 ms.

**A wrong guess.** By counting instructions we expected resizing to fall from 0.75 ms to 0.1, and the whole to 0.65. The pass across takes about 0.4 ms. Sixteen lines and their transpose are 87 kB, which is more than the first cache, and that is our suspect.

**Bands.** A camera's JPEG is shared among up to four idle cores. Each makes a band of the model's rows. An earlier prototype guessed where bands begin, for 1.7 times the CPU. Here one thread reads the codes without storing them, and leaves a copy of itself at each band, which needs no guess. With restart markers it jumps. On three cores, ten photos took 0.52 of the time before for 1.0 of the CPU. Through a frontend on a busy machine the gain was smaller: 0.45 to 0.75 of release 0.5's time with markers, and 0.71 to 1.23 without. The goals were 0.35 and 0.55, on four idle cores, which we did not have.

**Checks.** Beside the decoder before, under random recipes, sizes and orientations, all of 4,700 decodings of sound JPEGs, PNGs and GIFs gave the same bytes, and so did 2,100 with AVX2 only. On 13,000 damaged JPEGs, each verdict and each row was the same. We did not run it on Arm.

**What is left.** Codes are now nearly half of the time. Reading two places of the stream in one loop would hide each lookup's wait, but would gain little on a core whose other thread is busy. We did not try it.
