"""Which of a model's outputs holds its class scores, and in what form, as `deploy` reads them."""

from dataclasses import dataclass
from pathlib import Path

from . import executable
from .errors import Unusable
from .executable import Fields
from .forms import Form

EMBEDDING = "embedding"
"""For `--form`: not class scores, so nothing that can be rebuilt."""


@dataclass(frozen=True)
class Outputs:
    """What a model gives. Without a `form` it has no class scores, and is served exact only."""

    name: str | None
    classes: int
    form: Form | None
    others: list[dict]
    """The manifest's `other_outputs`."""
    notes: list[str]
    """What the user should know of how they were read."""

    def spec(self, labels: list[str] | None) -> dict:
        """Its part of the manifest."""
        spec = {"other_outputs": self.others} if self.others else {}
        if self.form is None:
            return spec
        scores = {"name": self.name, "classes": self.classes, **self.form.spec(), "labels": labels}
        return {"output": scores} | spec


def read(path: Path, model: bytes, spec: Fields, flags: Fields) -> Outputs:
    """`spec` is the manifest's `input`. A wrong form would make every reconstruction nonsense, so
    a doubt about it is an error."""
    found, notes = executable.read_outputs(path, model, spec, flags)
    if found["doubt"]:
        problem, _, hint = found["doubt"].partition("\nhint: ")
        raise Unusable(f"cannot train for `{path}`: {problem}", hint)
    scores, others = found["scores"], found["others"]
    name, listed = scores["name"], ", ".join(f"`{other['name']}`" for other in others)
    if not scores["classes"]:
        if not others:
            raise Unusable("the model gives no tensor", "export it with tensors as its outputs")
        notes.append(
            f"only class scores, as FP32 [N, classes], can be rebuilt, so {listed} will be served "
            "exact only, with no parity model (if that misreads the model, pass `--form`)"
        )
        return Outputs(None, 0, None, others, notes)
    if others:
        notes.append(f"only `{name}` can be rebuilt: {listed} will be in exact answers only")
    threshold = scores.get("threshold", Form.threshold)
    form = Form(scores["form"], threshold, scores.get("may_be_tags", False))
    return Outputs(name, scores["classes"], form, others, notes)
