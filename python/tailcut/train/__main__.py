"""`tailcut train`."""

import argparse
import sys
from pathlib import Path

from . import Unusable, train
from .codes import CODES, GRIDS
from .forms import FORMS
from .outputs import EMBEDDING
from .run import MINUTES, PARITY_COST, SERVE, STEPS, WEIGHTS


def numbers(text: str) -> list[float]:
    return [float(number) for number in text.split(",")]


def height_x_width(text: str) -> tuple[int, int]:
    height, _, width = text.partition("x")
    return int(height), int(width or height)


parser = argparse.ArgumentParser(
    prog="tailcut train",
    description="Train the parity model for an ONNX classifier or tagger, and write a bundle. "
    "After an interruption, run the same command to carry on.",
    argument_default=argparse.SUPPRESS,
)
add = parser.add_argument
add("--model", required=True, metavar="M.onnx", help="the model, its folder or hf://OWNER/NAME")
add("--data", required=True, metavar="DIR", help="images like those you serve; needs no labels")
add("--out", required=True, metavar="BUNDLE", help="the folder to write")
# On `storm`, `slots` missed 0.005% where `parity` missed 0.018%. It is off, as it is no erasure
# code and its output is twice the size. Choose it if your servers stall together (journal 029).
add("--code", choices=CODES, help="see docs/training.md (default: parity, if the form is known)")
add("--k", type=int, choices=GRIDS, help="queries in a group (default: 4)")
# `none` leaves only the quantising of `--serve int8`, which saves minutes. It is off, as a stalled
# query can then only be sent again. Use it if the model runs twice in its deadline (journal 1701).
add("--weights", choices=WEIGHTS, help="of the parity model, or `none` for none (default: best)")
add("--parity-cost", type=float, help=f"a full group's time, in queries (default: {PARITY_COST})")
# Suits a device with no fast int8, a gain that was not measured. Off, as int8 pays for more pixels:
# without it, Lite0's groups agreed on only 66-70%. Use it for such a device (journal 110).
add("--no-quantise", dest="quantise", action="store_false", help="keep the model's own precision")
# In int8, EfficientNet-Lite0's servers took 0.47-0.70 of the CPU. It is off, as exact answers are
# then the int8 model's, and groups of four agree less. Try it first if CPU is short (journal 172).
# `static-int8` is the same but for a transformer, which is then quicker only on servers that lack
# our kernels, and keeps 96.6% of ViT-B's labels where `int8` keeps 99% (journal 3890).
add("--serve", choices=SERVE, help="int8 saves a third to a half of the CPU (default: original)")

add = parser.add_argument_group(
    "what the ONNX file does not say",
    "A config.json or preprocessor_config.json beside it gives the labels and the recipe for "
    "photos, and a flag overrides it: see docs/photos.md.",
).add_argument
add("--no-model-config", action="store_true", help="ignore those files")
add("--mean", type=numbers, nargs="+", help="a float input is (pixel - mean) / std, for pixels")
add("--std", type=numbers, nargs="+", help="of 0-255: one number each, or one for each channel")
add("--channels", metavar="rgb|bgr", help="the order of its colours, and of those (default: rgb)")
add("--size", type=height_x_width, metavar="HxW", help="if the model takes any size")
add("--resize", metavar="squeeze|crop|pad", help="how a photo is brought to that size")
add("--crop-share", metavar="SHARE", help="as timm's crop_pct (default: 0.875 for a crop, or 1)")
add(
    "--interpolation",
    metavar="FILTER",
    help="Pillow's bilinear (the default), bicubic, lanczos or nearest; or bilinear-opencv or "
    "nearest-opencv",
)
add("--pad-colour", metavar="0-255", help="a grey, or red, green and blue (default: 0)")
add("--reduce-to", metavar="PIXELS", help="decode large JPEGs at no less: quicker, but less exact")
add("--output", metavar="NAME", help="the class scores, if the model has several outputs")
add("--form", choices=[*FORMS, EMBEDDING], help="what that output means: see docs/outputs.md")
add("--threshold", type=float, help="the probability at which a photo has a tag (default: 0.5)")
add("--labels", type=Path, metavar="FILE", help="class names: one a line, or CSV, JSON or YAML")
add("--name", help="the name that clients ask for (default: the file's)")
add("--version", help="(default: 1)")

add = parser.add_argument_group("effort: training ends at the first limit").add_argument
add("--minutes", type=float, help=f"for the whole run (default: {MINUTES:g})")
add("--steps", type=int, help=f"0 trains nothing, and needs no PyTorch (default: {STEPS})")
add("--threads", type=int, help="(default: one for each core)")
add("--seed", type=int, help="(default: 0)")

arguments = vars(parser.parse_args())
for flag in {"mean", "std"} & arguments.keys():
    arguments[flag] = [number for word in arguments[flag] for number in word]
try:
    print(train(**arguments))
except Unusable as error:
    sys.exit(f"error: {error}")
except KeyboardInterrupt:
    sys.exit(130)
