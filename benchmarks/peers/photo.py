"""From a photo's file to a model's input, by a bundle's recipe, with Pillow and libjpeg-turbo."""

import io
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageOps

Box = tuple[float, float, float, float]
Resize = Callable[[Image.Image, tuple[int, int], int, Box], Image.Image]


def prepare(file: bytes, spec: dict[str, Any]) -> NDArray[Any]:
    """A batch of one row. `spec` is a manifest's `input`."""
    return normalise(decode(file, spec), spec)


def decode(file: bytes, spec: dict[str, Any], resize: Resize = Image.Image.resize) -> NDArray[Any]:
    """Bytes, by height, width and the model's channels."""
    height, width, channels = (spec["shape"][spec["layout"].index(axis)] for axis in "HWC")
    image: Image.Image = Image.open(io.BytesIO(file))
    if least := least_side(spec):
        image.draft(None, (least, least))
    ImageOps.exif_transpose(image, in_place=True)
    if image.mode != (mode := "L" if channels == 1 else "RGB"):
        image = image.convert(mode)

    pixels: NDArray[Any] = np.atleast_3d(np.asarray(fit(image, (width, height), spec, resize)))
    return pixels[..., ::-1] if spec.get("channels") == "bgr" else pixels


def least_side(spec: dict[str, Any]) -> int:
    """How small a large JPEG may be decoded, by the bounds that tailcut keeps to, or else 0."""
    if least := spec.get("reduce_to"):
        return int(least)
    recipe = spec.get("recipe") or {}
    antialiases = recipe.get("interpolation") in ("bilinear", "bicubic", "lanczos")
    return max(512, int(2.5 * max(recipe["resize_to"]))) if antialiases else 0


def normalise(row: NDArray[Any], spec: dict[str, Any]) -> NDArray[Any]:
    if is_planar := spec["layout"] == "CHW":
        row = row.transpose(2, 0, 1)
    if spec["datatype"] == "FP32":
        shape = (-1, 1, 1) if is_planar else (-1,)
        row = row.astype(np.float32, order="C")
        row -= np.array(spec["mean"], np.float32).reshape(shape)
        row /= np.array(spec["std"], np.float32).reshape(shape)
    return np.ascontiguousarray(row[None])


def fit(
    image: Image.Image, size: tuple[int, int], spec: dict[str, Any], resize: Resize
) -> Image.Image:
    """Only the part that is kept is resized, as on tailcut's frontends."""
    how, recipe = spec.get("resize", "squeeze"), spec.get("recipe", {})
    whole, wanted = np.array(image.size), np.array(size)
    implied = wanted * 8 // 7 if how == "crop" else wanted
    resized = np.array(recipe["resize_to"][::-1]) if recipe else implied
    if how == "crop":
        tightest = np.argmax(resized / whole)
        exact = whole * resized[tightest] / whole[tightest]
        resized = np.round(exact) if recipe and resized[0] != resized[1] else np.floor(exact)
    elif how == "pad":
        resized = np.maximum(np.round(whole * min(resized / whole)), 1)

    kept = np.minimum(resized, wanted)
    margin = (np.floor if recipe.get("rounding") == "down" else np.round)((resized - kept) / 2)
    left, top, right, bottom = (np.array([margin, margin + kept]) * whole / resized).flat
    resample = Image.Resampling[recipe.get("interpolation", "bilinear").upper()]
    image = resize(image, (int(kept[0]), int(kept[1])), resample, (left, top, right, bottom))
    if how != "pad":
        return image
    padded = Image.new("RGB", size, tuple(recipe["pad_colour"])).convert(image.mode)
    padded.paste(image, ((size[0] - image.width) // 2, (size[1] - image.height) // 2))
    return padded
