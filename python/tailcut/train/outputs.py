"""Which of a model's outputs holds its class scores, and in what form.

A wrong guess here would make every reconstruction nonsense, so what the file leaves in doubt is
asked for. `crates/bundle/src/form.rs` follows the same rules for `tailcut deploy MODEL.onnx`.
"""

import re
from dataclasses import dataclass

import numpy as np
import onnx
import onnxruntime as ort

from .errors import Unusable
from .forms import FORMS, Form

EMBEDDING = "embedding"
"""For `--form`: not class scores, so nothing that can be rebuilt."""

_DATATYPES = {"float": "FP32", "double": "FP64", "float16": "FP16", "bfloat16": "BF16"}
_DATATYPES |= {"string": "BYTES", "bool": "BOOL"}
_DATATYPES |= {f"{u}int{n}": f"{u}int{n}".upper() for u in ("", "u") for n in (8, 16, 32, 64)}

_KEEP_MEANING = {"Identity", "Cast", "Reshape", "Flatten", "Squeeze", "Unsqueeze", "Dropout"}
_KEEP_MEANING |= {"QuantizeLinear", "DequantizeLinear"}
_HIDDEN_LAYERS = {"Relu", "Clip", "Tanh", "LayerNormalization", "BatchNormalization"}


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


def read(
    graph: onnx.GraphProto,
    session: ort.InferenceSession,
    samples: dict[str, np.ndarray],
    *,
    output: str | None,
    form: str | None,
    threshold: float | None,
) -> Outputs:
    """`samples` holds a few rows of each output that is FP32 [N, width]. The rest are flags."""
    ports = {port.name: port for port in session.get_outputs()}
    _check_flags(ports, samples, output, form)
    candidates = {name: rows for name, rows in samples.items() if output in (None, name)}
    found = {name: _guess(graph, name, rows) for name, rows in candidates.items()}
    name = None if form == EMBEDDING else _choose(found, form)

    if form == EMBEDDING and output is not None:
        ports = {output: ports[output]}
    notes, others = [], []
    for port in (port for port in ports.values() if port.name != name):
        if datatype := _DATATYPES.get(port.type.removeprefix("tensor(")[:-1]):
            shape = [side if isinstance(side, int) else -1 for side in port.shape]
            others.append({"name": port.name, "datatype": datatype, "shape": shape})
        else:
            notes.append(f"`{port.name}` is left out: the protocol cannot carry a {port.type}")
    listed = ", ".join(f"`{other['name']}`" for other in others)
    if name is None:
        if not others:
            raise Unusable("the model gives no tensor", "export it with tensors as its outputs")
        notes.append(
            f"only class scores, as FP32 [N, classes], can be rebuilt, so {listed} will be served "
            "exact only, with no parity model (if that misreads the model, pass `--form`)"
        )
        return Outputs(None, 0, None, others, notes)

    if others:
        notes.append(f"only `{name}` can be rebuilt: {listed} will be in exact answers only")
    if form is None and found[name] == "logits":
        notes.append(
            f"taking `{name}` as logits, with one class for each photo; "
            "if a photo can have several tags, pass `--form tag-logits`"
        )
    chosen = _checked(form or found[name], threshold, graph, name, samples[name])
    return Outputs(name, samples[name].shape[1], chosen, others, notes)


def _check_flags(ports: dict, samples: dict, output: str | None, form: str | None) -> None:
    if form not in (None, *FORMS, EMBEDDING):
        raise Unusable(f"there is no form `{form}`", f"pass {', '.join(FORMS)} or {EMBEDDING}")
    if (output is not None and output not in samples) or (form in FORMS and not samples):
        raise Unusable(
            "the model gives "
            + ", ".join(f"`{p.name}` {p.type} {p.shape}" for p in ports.values()),
            "`--output` and `--form` are for its class scores, which must be FP32 [N, classes]",
        )


def _choose(found: dict[str, str | None], form: str | None) -> str | None:
    """The output that holds the scores, if any does."""
    clear = [name for name, guess in found.items() if guess in FORMS]
    likely = clear or [name for name, guess in found.items() if guess is None or form]
    if len(likely) > 1:
        raise Unusable(
            f"any of {', '.join(f'`{name}`' for name in likely)} could hold the class scores",
            "name the one to rebuild with `--output`; the rest stay in exact answers",
        )
    if likely and not clear and not form:
        raise Unusable(
            f"the model's file does not show what `{likely[0]}` means",
            "pass `--form logits` or `probabilities` for one class a photo, `tag-logits` or "
            f"`tag-probabilities` for any number of tags, or `{EMBEDDING}` for anything else",
        )
    return likely[0] if likely else None


def _guess(graph: onnx.GraphProto, name: str, rows: np.ndarray) -> str | None:
    """A form, `EMBEDDING`, or None if it is unclear."""

    def is_named(words: str) -> bool:
        return bool(re.search(words, name.lower()))

    ending, width = _ending(graph, name), rows.shape[1]
    like_a_vector = is_named("embed|feat|latent|hidden|vector|descriptor|pooler")
    if ending == "tag-probabilities":
        return None if like_a_vector else ending
    if width == 1 or ending == EMBEDDING:
        return EMBEDDING
    if ending in FORMS:
        return ending
    if like_a_vector:
        return EMBEDDING
    if _add_up_to_one(rows):
        return "probabilities"
    # Embeddings come in widths such as 128 and 768, and classes seldom do.
    is_round = width % 16 == 0 and not is_named("logit|class")
    in_doubt = is_round or ending in _HIDDEN_LAYERS or is_named("tag|multi|attr|prob")
    return None if in_doubt or (_are_shares(rows) and rows.any()) else "logits"


def _ending(graph: onnx.GraphProto, name: str) -> str:
    """What the last operator to give the output its meaning proves, or else that operator."""
    makers = {output: node for node in graph.node for output in node.output}

    def source(name: str, skipping: set[str]) -> onnx.NodeProto:
        node = makers.get(name, onnx.NodeProto())
        while node.op_type in skipping:
            node = makers.get(node.input[0], onnx.NodeProto())
        return node

    node = source(name, _KEEP_MEANING)
    match node.op_type.removeprefix("QLinear"):
        case "Softmax":
            return "probabilities"
        case "LogSoftmax":
            return "logits"
        case "Sigmoid" | "HardSigmoid":
            return "tag-probabilities"
        case "LpNormalization":
            return EMBEDDING
        case "Div" | "Mul":
            # A vector that is divided by its length.
            scale = source(node.input[1], _KEEP_MEANING | {"Expand", "Clip", "Max", "Add"})
            if scale.op_type in ("ReduceL2", "Sqrt", "Pow", "Reciprocal"):
                return EMBEDDING
    return node.op_type


def _checked(
    form: str, threshold: float | None, graph: onnx.GraphProto, name: str, rows: np.ndarray
) -> Form:
    """The form, unless the model shows it to be wrong."""
    chosen, ending = Form(form), _ending(graph, name)
    if chosen.is_logits and ending.endswith("probabilities"):
        raise Unusable(f"`{name}` holds {ending}, not {form}", "leave out `--form`")
    if not chosen.is_logits and np.isfinite(rows).all() and not _are_shares(rows):
        fitting = form.replace("probabilities", "logits")
        raise Unusable(f"`{name}` has values outside 0 to 1", f"pass `--form {fitting}`")
    if threshold is None:
        return chosen
    if not (chosen.is_tags and 0 < threshold < 1):
        raise Unusable(
            f"`--threshold` is {threshold}, and `{name}` holds {form}",
            "pass it only for a tagger, as a probability between 0 and 1",
        )
    return Form(form, threshold)


def _are_shares(rows: np.ndarray) -> bool:
    return bool(rows.min() >= 0 and rows.max() <= 1.001)


def _add_up_to_one(rows: np.ndarray) -> bool:
    return _are_shares(rows) and np.allclose(rows.sum(1), 1, atol=1e-3)
