"""Pillow's filters in vector instructions, which take a third of its time."""

from cykooz_resizer import CropBox, FilterType, ResizeAlg, ResizeOptions, Resizer
from photo import Box
from PIL import Image

FILTERS = {
    Image.Resampling.BILINEAR: FilterType.bilinear,
    Image.Resampling.BICUBIC: FilterType.catmull_rom,
    Image.Resampling.LANCZOS: FilterType.lanczos3,
}


def resize(image: Image.Image, size: tuple[int, int], how: int, box: Box) -> Image.Image:
    if how not in FILTERS:
        return image.resize(size, how, box)
    left, top, right, bottom = box
    width, height = min(right, image.width) - left, min(bottom, image.height) - top
    algorithm = ResizeAlg.convolution(FILTERS[Image.Resampling(how)])
    options = ResizeOptions(algorithm, use_alpha=False, crop_box=CropBox(left, top, width, height))
    resized = Image.new(image.mode, size, None)
    Resizer().resize_pil(image, resized, options)
    return resized
