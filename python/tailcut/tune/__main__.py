"""`tailcut tune`."""

import argparse
import json
import signal
import sys

from ..train import flags
from ..train.timing import DEFAULT_DEADLINE_MS
from . import Unusable, tune
from .run import MINUTES, MISSED, RATE

parser = argparse.ArgumentParser(
    prog="tailcut tune",
    description="Try the ways to serve a model, write the cheapest bundle that keeps its answers "
    "and meets the deadline, and size a fleet for it. Run it on a machine like your servers. "
    "See docs/tuning.md.",
    argument_default=argparse.SUPPRESS,
)
add = parser.add_argument
add("model", metavar="MODEL", help="an ONNX file, a model's folder, hf://OWNER/NAME or a bundle")
add("--data", required=True, metavar="DIR", help="photos like your uploads, ideally 1,000 or more")
add("--out", required=True, metavar="BUNDLE", help="a new folder for the bundle")
add("--rate", type=float, help=f"photos a second at peak (default: {RATE:g})")
add("--deadline-ms", type=int, metavar="MS", help=f"(default: {DEFAULT_DEADLINE_MS})")
add(
    "--agreement",
    type=float,
    metavar="SHARE",
    help="of photos that must keep the original's answer (default: 0.97), or an embedding's mean "
    "cosine with the original's (default: 0.99)",
)
# Lets a quicker copy be chosen though the photos lack some classes. Off, as int8 can erase a class
# that no photo showed, such as a moderation model's. Use it if no one class matters (journal 4300).
add(
    "--mean-only", action="store_true", help="judge by agreement alone, and not by rare classes too"
)
add("--missed", type=float, metavar="SHARE", help=f"that may miss the deadline (default: {MISSED})")
add("--version", help="(default: the precision and a digest, which no other version has)")
add("--store", metavar="ADDRESS", help="only for the commands that are printed at the end")
add("--minutes", type=float, help=f"about how long it may take (default: {MINUTES:g})")
add("--threads", type=int, help="(default: one for each core)")
# Gives output that a program can parse. Off, as people read the table more easily: use it in
# scripts. Nothing was measured, and it has no journal entry.
add("--json", action="store_true", help="print one JSON object instead of a table")
flags.add_model_flags(parser)

arguments = flags.parse(parser)
as_json = arguments.pop("json", False)
# So that the drafts, which can take gigabytes, are removed. Under `nohup`, SIGHUP stays ignored.
for ending in signal.SIGTERM, signal.SIGHUP:
    if signal.getsignal(ending) == signal.SIG_DFL:
        signal.signal(ending, lambda number, _: sys.exit(128 + number))
try:
    report = tune(**arguments)
except (Unusable, OSError) as error:
    sys.exit(f"error: {error}")
except KeyboardInterrupt:
    sys.exit(130)
print(json.dumps(report.fields()) if as_json else report, flush=True)
if as_json:
    print(report, file=sys.stderr, flush=True)
if not report.chosen:
    sys.exit(f"error: {report.failure()}")
