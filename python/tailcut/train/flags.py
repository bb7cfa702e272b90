"""The flags that `tailcut train` and `tailcut tune` share."""

import argparse
import shlex
from pathlib import Path
from typing import Any

from .executable import words
from .forms import FORMS
from .outputs import EMBEDDING


def numbers(text: str) -> list[float]:
    return [float(number) for number in text.split(",")]


def height_x_width(text: str) -> tuple[int, int]:
    height, _, width = text.partition("x")
    return int(height), int(width or height)


def add_model_flags(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group(
        "what the ONNX file does not say",
        "A config.json or preprocessor_config.json beside it gives the labels and the recipe for "
        "photos, and a flag overrides it: see docs/models.md.",
    ).add_argument
    add("--no-model-config", action="store_true", help="ignore those files")
    add("--mean", type=numbers, nargs="+", help="a float input is (pixel - mean) / std, for pixels")
    add("--std", type=numbers, nargs="+", help="of 0-255: one number each, or one for each channel")
    add(
        "--channels",
        metavar="rgb|bgr",
        help="the order of its colours, and of those (default: rgb)",
    )
    add("--size", type=height_x_width, metavar="HxW", help="if the model takes any size")
    add("--resize", metavar="squeeze|crop|pad", help="how a photo is brought to that size")
    add(
        "--crop-share", metavar="SHARE", help="as timm's crop_pct (default: 0.875 for a crop, or 1)"
    )
    add(
        "--interpolation",
        metavar="FILTER",
        help="Pillow's bilinear (the default), bicubic, lanczos or nearest; or bilinear-opencv or "
        "nearest-opencv",
    )
    add("--pad-colour", metavar="0-255", help="a grey, or red, green and blue (default: 0)")
    add(
        "--reduce-to",
        metavar="PIXELS",
        help="decode large JPEGs at no less: quicker, but less exact",
    )
    add("--output", metavar="NAME", help="the class scores, if the model has several outputs")
    add("--form", choices=[*FORMS, EMBEDDING], help="what that output means: see docs/outputs.md")
    add("--threshold", type=float, help="the probability at which a photo has a tag (default: 0.5)")
    add("--labels", type=Path, metavar="FILE", help="class names: one a line, or CSV, JSON or YAML")
    add("--labels-column", metavar="COLUMN", help="its names' heading or number there, or `line`")
    add("--prompt", metavar="TEXT", help="for SigLIP or CLIP, the sentence around each label's {}")
    add("--name", help="the name that clients ask for (default: the file's)")


def parse(parser: argparse.ArgumentParser) -> dict[str, Any]:
    arguments = vars(parser.parse_args())
    for flag in {"mean", "std"} & arguments.keys():
        arguments[flag] = [number for word in arguments[flag] for number in word]
    return arguments


def command(*start: str | Path, **flags: Any) -> str:
    """A `tailcut` command for a shell, with flags as the functions of their names take them."""
    return shlex.join(["tailcut", *map(str, start), *words(flags)])
