"""What a run ends with: its figures, and a picture of groups, parity queries and rebuilt labels."""

import io
import math
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure, SubFigure

from .codes import GRIDS
from .confidence import Curve, confidence
from .derived import Served
from .job import Job
from .measure import AGREEMENT_FLOOR, Measured, Rebuilt

PICTURE_FILE = "report.png"
BLUE, RED, GREY = "#2a6fb0", "#c23b22", "#555555"


@dataclass(frozen=True)
class ExactOnly:
    """How a run ends for a model that gives nothing that can be rebuilt, or not safely."""

    bundle: Path
    timing: str
    remarks: Sequence[str] = ()

    def __str__(self) -> str:
        outcome = (
            f"Wrote {self.bundle}, with no parity model: it will serve exact answers only.\n"
            "A query whose server stalls is sent to another."
        )
        return "\n".join([outcome, self.timing, *self.remarks])


@dataclass(frozen=True)
class Report:
    """Measured on images held out of the training set. Shares are from 0 to 1."""

    bundle: Path
    images: int
    steps: int
    base_top1: float | None
    rebuilt_top1: float | None
    agreement: float
    agreement_balanced: float
    """The mean over the classes that the model gave."""
    agreement_unlearned: float | None
    """Of the best parity model that has learned nothing, if the one that was kept has."""
    agreement_partial: float
    agreement_one_class: float | None
    parity_work: float
    """The parity model's multiply-adds over the model's."""
    parity_cost: float
    """Its time over the model's."""
    method: str
    """How the parity model was made."""
    sizes: list[dict]
    """As in the manifest."""
    notes: list[str]
    """What else was tried, and what could not be done."""
    doubts: list[str]
    """Warnings about what the run was given, or was asked for."""
    served: Served | None
    """With `--serve int8`."""
    photo_pixels: int
    timing: str
    """The model's time beside the deadline."""

    def __str__(self) -> str:
        shares = {
            "the model is right": self.base_top1,
            "a reconstruction is right": self.rebuilt_top1,
            "a reconstruction has the model's answer": self.agreement,
            "  without what was learned": self.agreement_unlearned,
            "  for the average class": self.agreement_balanced,
            "  in partial groups, at worst": self.agreement_partial,
            "  in groups of one class": self.agreement_one_class,
        }
        return "\n".join(
            [
                f"Wrote {self.bundle}. Its parity model is {self.method}.",
                *([str(self.served)] if self.served else []),
                *(f"note: {note}" for note in self.notes),
                f"On {self.images} held-out images:",
                *(f"  {name:<40}{x:7.1%}" for name, x in shares.items() if x is not None),
                f"A full group takes {self.parity_work:.2f} times the model's multiply-adds "
                f"and {self.parity_cost:.2f} times its time.",
                "  Members   Time   Agreement   Bytes   Each member is",
                *map(self._describe, self.sizes),
                "Time and bytes are a parity query's, over one query's.",
                self.timing,
                f"Pictures: {self.bundle / PICTURE_FILE}",
                *self.warnings(),
            ]
        )

    def warnings(self) -> list[str]:
        warnings = list(self.doubts)
        if self.agreement < AGREEMENT_FLOOR:
            warnings += [
                f"warning: {self.agreement:.1%} agreement is below the floor of "
                f"{AGREEMENT_FLOOR:.0%}, so this version will serve exact answers only and spend "
                "nothing on parity",
                "hint: check `--mean`, `--std` and `--form`; try a smaller `--k`, or more time",
            ]
        return warnings

    def _describe(self, size: dict) -> str:
        member, sent = "part of one image", 1.0
        if "tile" in size:
            member = "{}x{} pixels".format(*size["tile"])
            sent = size["members"] * math.prod(size["tile"]) / self.photo_pixels
        if "window" in size:
            member += ", from {2}x{3} at row {0}, column {1}".format(*size["window"])
        figures = f"{size['members']:7} {size['time']:6.2f} {size['agreement']:11.1%} {sent:7.2f}"
        return f"  {figures}   {member}"

    def _repr_png_(self) -> bytes:
        """A notebook shows the picture."""
        return (self.bundle / PICTURE_FILE).read_bytes()


def draw(title: str, job: Job, measured: Measured, names: list[str]) -> bytes:
    k, full = job.code.k, measured.full
    partial = measured.best(k - 1)
    # The first groups, not the best ones, and then the next with a mistake.
    rows = [("a group", full, 0), ("a partial group", partial, len(partial.images) - 1)]
    if measured.one_class:
        rows.append(("one class", measured.one_class, 0))
    if mistakes := [group for group, row in enumerate(full.agrees) if group and not row.all()]:
        rows.append(("a mistake", full, mistakes[0]))

    heights = [2.3 * len(rows), 2.8]
    figure = Figure((max(9, 1.9 * (k + 1)), sum(heights)), layout="constrained")
    figure.suptitle(title, fontweight="bold")
    pictures, charts = figure.subfigures(2, 1, height_ratios=heights)
    grid = pictures.subplots(len(rows), k + 1)
    for axes, (name, rebuilt, group) in zip(grid, rows, strict=True):
        curve = measured.best(rebuilt.size.members).curve
        _draw_group(axes, job, names, rebuilt, group, curve)
        axes[0].set_ylabel(name)
    for slot, axis in enumerate(grid[0]):
        axis.set_title(f"member {slot + 1}" if slot < k else "parity query", fontsize=10)
    by_size = [measured.best(members) for members in range(1, k + 1)]
    _draw_charts(charts, by_size, measured.one_class, full.curve)
    figure.savefig(picture := io.BytesIO(), format="png", dpi=90)
    return picture.getvalue()


def _draw_group(
    axes: list[Axes], job: Job, names: list[str], rebuilt: Rebuilt, group: int, curve: Curve
) -> None:
    held_out, form, images = job.held_out, job.model.form, rebuilt.images[group]
    for axis in axes:
        axis.set(xticks=[], yticks=[], frame_on=False)
    for slot, image in enumerate(images):
        _show(axes[slot], held_out.pixels[image], job)
        sure = confidence(curve, rebuilt.gap[group, slot])
        lines = [
            f"model: {form.describe(held_out.exact[image], names):.18}",
            f"rebuilt: {form.describe(rebuilt.scores[group, slot], names):.14} ({sure:.2f})",
        ]
        if held_out.truth is not None:
            lines.insert(0, f"true: {names[held_out.truth[image]]:.18}")
        colour = GREY if rebuilt.agrees[group, slot] else RED
        axes[slot].set_xlabel("\n".join(lines), fontsize=9, color=colour)
    [query] = rebuilt.size.encode(held_out.pixels[images][None])["parity"]
    _show(axes[-1], query if query.ndim == 3 else _side_by_side(query, job.code.k), job)


def _side_by_side(tiles: np.ndarray, k: int) -> np.ndarray:
    rows, columns = GRIDS[k]
    blank = np.full((rows * columns - len(tiles), *tiles.shape[1:]), 255, np.uint8)
    return np.block([list(row) for row in np.split(np.concatenate([tiles, blank]), rows)])


def _show(axis: Axes, pixels: np.ndarray, job: Job) -> None:
    pixels = pixels[::-1] if job.model.input["channels"] == "bgr" else pixels
    axis.imshow(np.moveaxis(pixels, 0, 2), cmap="gray", vmin=0, vmax=255)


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

    sure, agrees = confidence(curve, by_size[-1].gap), by_size[-1].agrees
    floors = np.linspace(0, sure.max(), 100)
    gate.plot(floors, [100 * agrees[sure >= x].mean() for x in floors], color=BLUE, label="agree")
    gate.plot(floors, [100 * (sure >= x).mean() for x in floors], color=GREY, label="are served")
    gate.set(title="Reconstructions above a floor, %", xlabel="min_confidence", xlim=(0, 1))
    gate.legend(frameon=False, loc="lower left")
    for axis in (bars, gate):
        axis.set(ylim=(0, 110), yticks=range(0, 101, 25))
        axis.spines[["top", "right"]].set_visible(False)
