"""`tailcut train`."""

import argparse
import sys

from . import Unusable, flags, train
from .codes import CODES, GRIDS
from .run import MINUTES, PARITY_COST, SERVE, STEPS, WEIGHTS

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
# `bf16` took 0.45 of ConvNeXt-T's time. It needs AMX and matrix products, and gains less than int8,
# so use it for a model that int8 changes too much (journal 4251).
add("--serve", choices=SERVE, help="int8 saves a third to a half of the CPU (default: original)")
add("--version", help="(default: 1)")
flags.add_model_flags(parser)

add = parser.add_argument_group("effort: training ends at the first limit").add_argument
add("--minutes", type=float, help=f"for the whole run (default: {MINUTES:g})")
add("--steps", type=int, help=f"0 trains nothing, and needs no PyTorch (default: {STEPS})")
add("--threads", type=int, help="(default: one for each core)")
add("--seed", type=int, help="(default: 0)")

try:
    print(train(**flags.parse(parser)))
except Unusable as error:
    sys.exit(f"error: {error}")
except KeyboardInterrupt:
    sys.exit(130)
