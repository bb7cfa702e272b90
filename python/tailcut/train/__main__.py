"""`tailcut train`."""

import argparse
import sys
from pathlib import Path

from . import Unusable, train
from .codes import CODES, GRIDS


def numbers(text: str) -> list[float]:
    return [float(number) for number in text.split(",")]


def lines(path: str) -> list[str]:
    return Path(path).read_text().splitlines()


parser = argparse.ArgumentParser(prog="tailcut train", description="Train a parity model.")
parser.add_argument("--model", required=True, help="the classifier, as an ONNX file")
parser.add_argument("--data", required=True, help="a folder of images or of IDX files")
parser.add_argument("--out", required=True, help="the bundle folder to write")
parser.add_argument("--code", choices=CODES, default="tile")
parser.add_argument("--k", type=int, choices=GRIDS, default=4, help="queries in a group")
parser.add_argument("--mean", type=numbers, help="for float input, on the 0-255 scale")
parser.add_argument("--std", type=numbers, help="for float input, on the 0-255 scale")
parser.add_argument("--name", help="the name to serve the model under")
parser.add_argument("--version", default="1")
parser.add_argument("--labels", type=lines, help="a file of class names, one a line")
parser.add_argument("--steps", type=int, default=8000)
parser.add_argument("--threads", type=int, default=2)
parser.add_argument("--seed", type=int, default=0)

try:
    train(**vars(parser.parse_args()))
except Unusable as error:
    sys.exit(f"error: {error}")
