#!/usr/bin/env python3
"""Draws misses against photos a second for each core, from capacity.py's counts at each rate.

.venv/bin/python benchmarks/capacity_chart.py runs/capacity.steps.jsonl runs/capacity.svg
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.ticker import FuncFormatter

# In percent. A log scale has no zero.
FLOOR = 0.003
GOAL = 0.1
STYLES = {
    "tailcut": ("tailcut", "#d1495b", "o"),
    "envoy": ("Envoy and OpenVINO", "#30638e", "s"),
    "envoy-hedged": ("The same, with hedging", "#8a939c", "^"),
    "triton": ("Envoy and Triton", "#00798c", "D"),
    "triton-hedged": ("Triton, with hedging", "#b07d12", "v"),
}
TITLES = {"lite2": "EfficientNet-Lite2", "resnet50": "ResNet-50", "vit": "ViT-B/16"}
Step = dict[str, Any]


def grouped(steps: list[Step], *keys: str) -> dict[tuple[Any, ...], list[Step]]:
    groups: dict[tuple[Any, ...], list[Step]] = {}
    for step in steps:
        groups.setdefault(tuple(step[key] for key in keys), []).append(step)
    return groups


def draw(axes: Axes, steps: list[Step]) -> None:
    for (system,), own in grouped(steps, "system").items():
        label, colour, marker = STYLES[system.split(":")[0]]
        rates, shares = zip(
            *sorted((it["rate"] / it["cores"], 100 * it["missed"] / it["offered"]) for it in own),
            strict=True,
        )
        shown = [max(share, FLOOR) for share in shares]
        axes.plot(rates, shown, marker=marker, ms=4, color=colour, label=label, clip_on=False)
    axes.axhline(GOAL, color="#24292f", lw=0.7, ls=":")
    axes.set(
        yscale="log", ylim=(FLOOR, 100), xlim=(0, None), xlabel="Photos a second for each core"
    )
    axes.set_yticks([FLOOR, 0.01, GOAL, 1, 10, 100])
    axes.yaxis.set_major_formatter(FuncFormatter(lambda y, _: "0" if y == FLOOR else f"{y:g}%"))
    axes.minorticks_off()
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    parser.add_argument("steps", type=argparse.FileType())
    parser.add_argument("out", type=Path)
    args = parser.parse_args()
    steps = [json.loads(line) for line in args.steps]
    machines = list(grouped(steps, "cores", "processor"))
    if len(machines) != 1:
        parser.error(f"the rows must be of one machine, and these are of {len(machines)}")

    panels = grouped(steps, "model", "deadline_ms")
    # An opaque background keeps it legible on a dark page.
    figure, rows = plt.subplots(
        1, len(panels), figsize=(9, 4.2), sharey=True, squeeze=False, facecolor="white"
    )
    figure.subplots_adjust(left=0.07, right=0.98, top=0.75, bottom=0.19, wspace=0.1)
    for axes, ((model, deadline_ms), own) in zip(rows[0], panels.items(), strict=True):
        draw(axes, own)
        axes.set_title(f"{TITLES.get(model, model)}, within {deadline_ms:g} ms", size=10)
    handles, labels = rows[0][0].get_legend_handles_labels()
    figure.legend(handles, labels, frameon=False, ncols=3, loc=(0.01, 0.84))
    title = "Photos with no answer by the deadline, while each server is frozen 1% of the time"
    figure.text(0.02, 0.94, title, weight="bold", size=11)
    figure.text(0.02, 0.025, "{} cores of {}".format(*machines[0]), size=9, color="#555")
    figure.savefig(args.out, metadata={"Date": None})


if __name__ == "__main__":
    main()
