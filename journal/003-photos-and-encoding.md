# Photos, and the cost of encoding

**Problem.** Models are trained on what Pillow makes of a photo. If a frontend makes something
slightly different, every answer is "exact" and still not the one that the user's notebook gives.

## Matching Pillow
We decode with `image` and resize with `fast_image_resize`, whose convolution follows Pillow's. Grey
is our own few lines, because `image` weighs colours by BT.709 and Pillow by BT.601.

Measured on one portrait in 16 forms (baseline, progressive and CMYK JPEG; RGB, palette and alpha
PNG; all eight orientations; enlarged, shrunk and stretched), against Pillow 13.1:

| Target | Largest difference (of 255) | Mean difference, worst form |
|---|--:|--:|
| 1x28x28 | 1 | 0.15 |
| 3x224x224 | 1 | 0.18 |

## Hostile and broken files
- The size is checked from the header. A PNG of 12,000x12,000 is refused in under a microsecond.
- The limit is 64 megapixels, so that a phone's full-size photo passes. A blank PNG at that limit
  still costs 0.2 s and 192 MB, so the frontend must also bound how many photos it decodes at once.
- `image` decodes JPEG leniently, and fills in the missing part of a cut-off file. We look for the
  end marker ourselves.

**A limit.** A 12-megapixel JPEG takes 48-95 ms to prepare on a busy machine (Pillow: 120-140 ms),
which is the whole of a 60 ms deadline. A 512x600 one takes 1.5-3 ms. Clients with tight deadlines
should shrink photos first. Decoding JPEG at an eighth of its size should be faster, but would no
longer match Pillow; entry 41 tries it.

## Encoding is on the frontend's one thread
The first `tile` encoder handled any size with PyTorch's adaptive windows. We took its cost to be
negligible, which held only for the demo. Nearly every real case halves both sides, and a loop for
just that case vectorises. One group of four, three runs each:

| | 1x28x28 | 3x224x224 |
|---|--:|--:|
| Adaptive windows | 5.2, 5.2, 5.2 us (2.7 at best, in other runs) | 451, 473, 700 us |
| Halving | 0.71, 0.71, 0.75 us | 99, 99, 101 us |

Both stay: odd sides, k=2 and k=9 need the windows. Float and HWC rows pay for a conversion to
pixels on top, which we have not measured.
