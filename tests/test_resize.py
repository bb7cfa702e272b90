"""Training crops a photo as torchvision does. The frontend's twin is tested beside its code."""

import numpy as np
import pytest
from PIL import Image

from tailcut.train.images import Images


# What `Resize(256)` and `CenterCrop(224)` do to each size, through Pillow.
@pytest.mark.parametrize(
    ("size", "resized", "corner"),
    [
        ((500, 375), (341, 256), (58, 16)),
        ((334, 500), (256, 383), (16, 80)),
        ((90, 90), (256, 256), (16, 16)),
    ],
)
def test_a_crop_is_the_middle_of_the_resized_photo(size, resized, corner, tmp_path):
    photo = Image.fromarray(np.random.default_rng(0).integers(0, 256, (*size[::-1], 3), np.uint8))
    photo.save(tmp_path / "photo.png")
    (found,), _ = Images(tmp_path, (3, 224, 224), "crop").read(np.array([0]))
    whole, (left, top) = np.array(photo.resize(resized, Image.Resampling.BILINEAR), int), corner
    expected = whole[top : top + 224, left : left + 224].transpose(2, 0, 1)
    assert np.abs(found - expected).max() <= 1
