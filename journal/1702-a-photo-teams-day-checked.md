# 1702. A photo team's day, from the wheel

| Finding | Options | Chosen |
|---|---|---|
| A large CMYK file was five levels from Pillow's | It was the reduction. On a sharp mosaic of 12 megapixels, any reduced JPEG had some pixels 4 to 6 levels off, and 0.2% over two. With real black ink, CMYK had 12 levels and 2.4%, since its colours are products. | CMYK is reduced only to save memory. |
| The image refused HEIC | A second image, a base with a package manager, or the building machine's libheif as for our other libraries. Debian's brings x265, under the GPL. | The last. We publish no image, and `WITHOUT=heif` leaves it out. |
| A third column in a table of labels became part of each name | Guess the column, or refuse | Refuse. |
| `Client(deadline=20)` was ignored with `models=` | It was documented, and still caught us | A deadline that was given holds. |
| The demo had only a delay for its model | EfficientNet from a stranger's package, or a model from the hub | timm's ResNet-18. It is downloaded before PyTorch is, so a machine without the hub falls back at once. |

## A small photo's CPU

`benchmarks/decoding.py` had compared a bicubic recipe with the last release's bilinear crop, on 40 photos and a clock of 10 ms. With 600 photos a round, the same bundle takes 0.71, 0.66 and 0.64 of `7f21f53`'s CPU, and the recipe 0.84, 0.72 and 0.78.
With a new connection for each photo, on cores that ran the test suite too, the recipe took 0.77 to 1.01.

Of decoding, 46% is reading codes, 16% resizing, 13% the transform and 6% `memset`. We took the last for the clearing of coefficients, and inlined that. It was slower, 1.13 ms against 1.06, and `memset` kept 5%, so it is probably the first touch of the pixels.
Resizing each strip across as it is decoded would spare that. We did not build it.
