"""What a run ends with: its figures, and a picture of groups, parity queries and rebuilt labels."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from matplotlib.axes import Axes
from matplotlib.figure import Figure, SubFigure

from .codes import Code
from .confidence import Curve, confidence
from .held_out import HeldOut, Rebuilt

PICTURE_FILE = "report.png"
BLUE, RED, GREY = "#2a6fb0", "#c23b22", "#555555"

AGREEMENT_FLOOR = 0.6
"""A frontend's default `--agreement-floor`."""


@dataclass(frozen=True)
class ExactOnly:
    """How a run ends for a model that gives nothing that can be rebuilt."""

    bundle: Path

    def __str__(self) -> str:
        return (
            f"Wrote {self.bundle}, with no parity model: it will serve exact answers only.\n"
            "A query whose server stalls is sent to another."
        )


@dataclass(frozen=True)
class Report:
    """Measured on images held out of the training set. Shares are from 0 to 1."""

    bundle: Path
    images: int
    steps: int
    base_top1: float | None
    rebuilt_top1: float | None
    agreement: float
    agreement_partial: float
    agreement_one_class: float | None
    parity_work: float
    """The parity model's multiply-adds over the model's."""
    parity_cost: float
    """Its time over the model's."""

    def __str__(self) -> str:
        shares = {
            "the model is right": self.base_top1,
            "a reconstruction is right": self.rebuilt_top1,
            "a reconstruction has the model's answer": self.agreement,
            "  in partial groups, at worst": self.agreement_partial,
            "  in groups of one class": self.agreement_one_class,
        }
        return "\n".join(
            [
                f"Wrote {self.bundle} after {self.steps} steps. On {self.images} held-out images:",
                *(f"  {name:<40}{x:7.1%}" for name, x in shares.items() if x is not None),
                f"The parity model takes {self.parity_work:.2f} times the model's multiply-adds "
                f"and {self.parity_cost:.2f} times its time.",
                f"Pictures: {self.bundle / PICTURE_FILE}",
                *self.warnings(),
            ]
        )

    def warnings(self) -> list[str]:
        if self.agreement >= AGREEMENT_FLOOR:
            return []
        return [
            f"warning: {self.agreement:.1%} agreement is below the floor of {AGREEMENT_FLOOR:.0%}, "
            "so this version will serve exact answers only and spend nothing on parity",
            "hint: check `--mean`, `--std` and `--form`; try a smaller `--k` or more `--minutes`",
        ]

    def _repr_png_(self) -> bytes:
        """A notebook shows the picture."""
        return (self.bundle / PICTURE_FILE).read_bytes()


def draw(
    path: Path,
    title: str,
    code: Code,
    held_out: HeldOut,
    names: list[str],
    by_size: list[Rebuilt],
    one_class: Rebuilt | None,
    curves: list[Curve],
) -> None:
    full = by_size[-1]
    # The first groups, not the best ones, and then the next with a mistake.
    rows = [("a group", full, 0), ("a partial group", by_size[-2], len(by_size[-2].images) - 1)]
    if one_class:
        rows.append(("one class", one_class, 0))
    if mistakes := [group for group, row in enumerate(full.agrees) if group and not row.all()]:
        rows.append(("a mistake", full, mistakes[0]))

    heights = [2.3 * len(rows), 2.8]
    figure = Figure((max(9, 1.9 * (code.k + 1)), sum(heights)), layout="constrained")
    figure.suptitle(title, fontweight="bold")
    pictures, charts = figure.subfigures(2, 1, height_ratios=heights)
    grid = pictures.subplots(len(rows), code.k + 1)
    for axes, (name, rebuilt, group) in zip(grid, rows, strict=True):
        curve = curves[rebuilt.images.shape[1] - 1]
        _draw_group(axes, code, held_out, names, rebuilt, group, curve)
        axes[0].set_ylabel(name)
    for slot, axis in enumerate(grid[0]):
        axis.set_title(f"member {slot + 1}" if slot < code.k else "parity query", fontsize=10)
    _draw_charts(charts, by_size, one_class, curves[-1])
    figure.savefig(path, dpi=90)


def _draw_group(
    axes: list[Axes],
    code: Code,
    held_out: HeldOut,
    names: list[str],
    rebuilt: Rebuilt,
    group: int,
    curve: Curve,
) -> None:
    images, slots = rebuilt.images[group], torch.arange(code.k)
    for axis in axes:
        axis.set(xticks=[], yticks=[], frame_on=False)
    for slot, image in enumerate(images):
        _show(axes[slot], held_out.pixels[image])
        sure = confidence(curve, rebuilt.gap[group, slot].item())
        lines = [
            f"model: {names[held_out.labels[image]]:.18}",
            f"rebuilt: {names[rebuilt.labels[group, slot]]:.14} ({sure:.2f})",
        ]
        if held_out.truth is not None:
            lines.insert(0, f"true: {names[held_out.truth[image]]:.18}")
        colour = GREY if rebuilt.agrees[group, slot] else RED
        axes[slot].set_xlabel("\n".join(lines), fontsize=9, color=colour)
    members, present = held_out.pixels[images[slots % len(images)]], (slots < len(images)).float()
    _show(axes[-1], code.encode(members[None], present[None])[0].detach().byte())


def _show(axis: Axes, pixels: torch.Tensor) -> None:
    axis.imshow(pixels.permute(1, 2, 0).squeeze(2).numpy(), cmap="gray", vmin=0, vmax=255)


def _draw_charts(
    figure: SubFigure, by_size: list[Rebuilt], one_class: Rebuilt | None, curve: Curve
) -> None:
    bars, gate = figure.subplots(1, 2)
    kinds = {str(size): rebuilt for size, rebuilt in enumerate(by_size, 1)}
    if one_class:
        kinds["one class"] = one_class
    drawn = bars.bar(list(kinds), [100 * kind.agreement for kind in kinds.values()], color=BLUE)
    bars.bar_label(drawn, fmt="%.1f", fontsize=9)
    bars.set(title="Agreement with the model, %", xlabel="members in the group")

    sure, agrees = confidence(curve, by_size[-1].gap.numpy()), by_size[-1].agrees.numpy()
    floors = np.linspace(0, sure.max(), 100)
    gate.plot(floors, [100 * agrees[sure >= x].mean() for x in floors], color=BLUE, label="agree")
    gate.plot(floors, [100 * (sure >= x).mean() for x in floors], color=GREY, label="are served")
    gate.set(title="Reconstructions above a floor, %", xlabel="min_confidence", xlim=(0, 1))
    gate.legend(frameon=False, loc="lower left")
    for axis in (bars, gate):
        axis.set(ylim=(0, 110), yticks=range(0, 101, 25))
        axis.spines[["top", "right"]].set_visible(False)
