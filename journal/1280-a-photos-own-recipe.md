# 1280. A photo gets its model's own recipe

**Problem.** A bundle could only squeeze a photo or crop 7/8 of it, both bilinearly. timm's ResNet-18 crops 0.95 with a bicubic filter.
An `exact` answer had the label of that pipeline for 83.1% of 2,000 photos by default, and for 87.4% with `--resize crop`. Preparation was the
whole cause: on 500 photos, timm's own tensors gave 100%, a bilinear filter 96.6%, and a crop of 7/8 as well 88.8%.

**Choice.** Format 4 holds the size to resize to, the filter, the rounding of a crop's corner and the colour of padding. These are read from the
model's configuration, since nobody knows them by heart. With no configuration and no flag, the command asks, because any default is wrong for most models.
[docs/photos.md](../docs/models.md#how-close-it-comes) has the labels that result.

## The pixels
We compared the prepared pixels of 12 photos with those of transformers 5.27.1, for 11 processors in 7 spellings of their configuration each, and with
timm 1.1.0's three crop modes, at two shapes and two shares.

| | Worst difference, in levels | Values that differ |
|---|--:|--:|
| transformers, wherever the configuration was accepted | 1 | up to 0.04% |
| timm, `center` and `border` | 1 | up to 0.4% |
| timm, `squash` | 4 | up to 6.6% |

Pixels are rounded between the two passes of a resize, so their order shows. We go across first. Pillow 13.1 goes downwards first when it squeezes the height
by much more than the width, as from 333x500 to 224x224, and that is the last row. transformers, on torchvision, does not, so no one order suits both.

That comparison found one configuration that we followed and its library does not: DETR's with `do_center_crop`, which is now refused.
A `pretrained_cfg` that was empty, or only a name, had been given timm's defaults, and now counts as no configuration.

## Large JPEGs
Format 3 decodes a 12-megapixel JPEG at an eighth ([entry 165](165-decoding-at-a-reduced-size.md)). On 300 photos enlarged to that size, ResNet-18 kept its own label for 289 that way, and for all 300 in full.
So a recipe decodes in full, at over twice the time, and `--reduce-to` is a choice.

A JPEG that is too large for a frontend's memory must still be reduced. The first rule estimated the decoder's memory. It forgot the copy from grey to colour, so a
grey page of 35 megapixels was refused, for 139 MiB. It would also have changed stored bundles' answers with each new estimate. Two fixed numbers of pixels replaced it.

## `--resize` alone
It still makes the format 3 bundle that 0.3.0 made. A recipe there would change the digest, so a script that deploys the serving version again would fail,
and a fleet in mid-upgrade could be given no photo model at all. A note names the flags that make a recipe.

## One reader
Training had its own reading of flags and labels, and prepared photos with Pillow. It now asks the executable, 64 photos at a call, so the two cannot differ.
