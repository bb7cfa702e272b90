# 3120. Filters that do not antialias

**The problem.** Our three filters were Pillow's, which widen as a photo shrinks. OpenCV's default does not, and neither do PyTorch's `interpolate` or TensorFlow's. An independent check found that 70 of 500 labels differed from a `cv2.INTER_LINEAR` pipeline under the best recipe that we had. On 20 photos our filters were 2.6 to 3.0 grey levels from a plain bilinear resize, on average. A configuration that named `nearest` was refused.

## Whose nearest?
There are two. Pillow takes the pixel under each new pixel's middle, and OpenCV the one under its top left corner. We compared the chosen columns for 583 widths from 16 to 4,096, each resized to 224, 256 and 384.

| Pair | Columns that differ |
|---|--:|
| Pillow and OpenCV | 93% |
| PyTorch's `nearest` and OpenCV | 0.09% |
| PyTorch's `nearest-exact` and Pillow | 0.06% |

One name could not serve both. `nearest` is Pillow's, like the other plain names, and since timm's and Hugging Face's configurations mean that one. `nearest-opencv` is the other. PyTorch differs only where a place falls between two pixels, so it gets no names of its own.

## How
| Option | Why not |
|---|---|
| Bilinear in floats | It is within a level of OpenCV, but the exact arithmetic is only three lines more. |
| Our resizing library's own plain filters | Not measured. It does not promise OpenCV's rounding, and it cannot take a JPEG strip by strip. |
| **Keep only the pixels that are read, and do each library's arithmetic on them** | Chosen. At most four of the photo's pixels are held for each of the model's. |

OpenCV's result depends on four details: the place is rounded to 32 bits, weights are in 2048ths, the second pass drops 4 and then 16 bits, and the edge is treated differently across than down. So a photo that is stored sideways must be resized in its upright frame, and we turn the few pixels that we kept before any arithmetic. Pillow adds up its steps and does not multiply, which moves a place that falls between two pixels. We add them up too, but from at most 65,536 steps before a crop, or a photo of 1 by 60,000 pixels would take eight million.

We expected OpenCV's vector code, or its special case for halving, to round differently. A model of the arithmetic in NumPy gave the same bytes as OpenCV 4.14 and 5.1 for 300 random pairs of sizes, on x86. Other processors were not tried.

Then we ran 300 random cases through `tailcut`: three filters, squeeze, crop and pad, eight orientations, PNGs of noise, real JPEGs, and five reduced JPEGs. **No value differed** from OpenCV 5.1's or Pillow's. The tests hold checksums of OpenCV's results, so that it need not be installed.

## With `--reduce-to`
Reducing a JPEG averages its blocks, which is the smoothing that these filters leave out. So they never reduce one unasked. When asked, we could keep the whole photo's geometry and our sharper transform, as the other filters do, but the result would be no library's. We take libjpeg's reduced image for the photo, which is what `draft` or `IMREAD_REDUCED_COLOR_4` and a resize give. We did not count the labels that this changes.

## The format
A recipe with one of these filters has format 5, so release 0.5 says that the bundle is too new and not that it is malformed. Every other bundle keeps format 3 or 4.
