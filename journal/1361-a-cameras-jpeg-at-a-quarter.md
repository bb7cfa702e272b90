# 1361. A camera's JPEG at a quarter, straight from its codes

**Problem.** Under a recipe a 12-megapixel JPEG was decoded in full, since an eighth kept only 289 of 300 labels ([1280](1280-a-photos-own-recipe.md)). That took about twice
the time, and a tenant's memory held one such photo. We wanted 99.5% of the labels in 0.6 of the time of `7f21f53`. We came close to the first, and missed the second.

The photos are ImageNet's, enlarged to 12 megapixels, with noise added and saved at quality 85 (1.9 MB). A camera's have more fine detail. Times are CPU times on
a machine whose every core was busy, in builds without link-time optimisation, so only their ratios mean anything.

## Which scale
With Pillow's `draft` and timm's ResNet-18, against decoding in full, on 648 photos. The error is the mean difference of the model's pixels, in levels.

| | Labels changed | Error |
|---|--:|--:|
| An eighth | 17 | 0.69 |
| An eighth, with a filter that undoes the blur of a block's mean | 5 | 0.40 |
| A quarter | 5 | 0.24 |
| A quarter, with that filter | 3 | 0.19 |

So it has to be a quarter, which leaves about three times the pixels that the recipe resizes to. We reduce from two and a half times, so that every 12-megapixel shape up to 16:9 counts.

## The decoder
zune-jpeg's quarter took 97 ms, where its eighth took 57 and the whole about 100. libjpeg-turbo was no quicker in [entry 165](165-decoding-at-a-reduced-size.md).
A block's four samples are linear in its coefficients, so each coefficient can be added to them as it is read, with one vector multiplication. That needs no buffer of coefficients and no inverse transform.
It is about 530 lines of safe Rust for the one kind of file that cameras write. Every other kind still goes to zune-jpeg, and so does every photo of a bundle without a recipe.

| Each step | Time, over that of the row before | Error on 12 photos |
|---|--:|--:|
| The first version, over zune-jpeg's eighth | 1.17 | 0.206 |
| An index in place of `zip`, which had not been inlined | 0.53 | |
| Colour is rounded where libjpeg rounds it | | 0.182 |
| One refill of the bits for five codes | 0.97 | |
| Two codes in a look, and compiled for each width of vector | 0.77 | |
| Resizing in 16 bits | 1.13 | 0.138 |

A sample is not the mean of its four pixels, as in libjpeg, since that blurs. Samples that keep a block's centre of brightness sharpen by the same variance, 1.25 square pixels. Ours lie halfway, so no special filter is needed.

The last row trades time for labels. On 600 photos it took ResNet-18 from 596 to 597 and left MobileNetV3 at 596, which is too few to tell, so we went by the error.
[docs/photos.md](../docs/photos.md#large-jpegs) has the frontend's time. Over 60% of what remains is reading codes.

It knows just where each interval ends. Of 300 damaged files of each kind in [entry 1300](1300-a-jpeg-is-decoded-once.md) it answered as many as zune-jpeg, but for 36 in place of 52 in which 100 bytes came twice.
It accepted all 5,000 of our unchanged photos, reduced to 64 pixels.

## What did not work
- Rounding only the colour samples made the error larger, 0.212. libjpeg rounds their products too, and rounds halves upwards. In a smooth area both errors are the same for every pixel, so no resize averages them out.
- Tables of 10 bits, to spare the cache, were no quicker than those of 11.
- Decoding only the crop. Every code must be read to find the next and to see damage, and the colours that could be skipped are under 2% of the time. The resize does read only the crop.
- A small photo is no cheaper. It has no pixels to spare, so it needs the full transform: 44% of its time is zune-jpeg's reading of codes, 18% the resize and 8% the transform.
