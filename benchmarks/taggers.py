"""Makes two taggers out of an ImageNet classifier, to measure how well tags are rebuilt.

    python benchmarks/taggers.py lite0.onnx OUT

`themes.onnx` has 16 overlapping tags such as animal, dog and vehicle, and `objects.onnx` has one
for each of the 1,000 classes. Both end in a sigmoid. Neither was trained as a tagger.
"""

import sys
from pathlib import Path

import numpy as np
import onnx
from onnx import helper, numpy_helper

THEMES = {
    "animal": [(0, 397)],
    "fish": [(0, 6), (389, 397)],
    "bird": [(7, 24), (80, 100), (127, 146)],
    "reptile": [(33, 68)],
    "mammal": [(101, 106), (147, 299), (330, 388)],
    "dog": [(151, 268)],
    "terrier": [(179, 203)],
    "cat": [(281, 293)],
    "pet": [(151, 268), (281, 285)],
    "insect": [(300, 326)],
    "primate": [(365, 384)],
    "man-made": [(398, 923)],
    "food": [(924, 969)],
    "fruit": [(948, 957)],
    "landscape": [(970, 980)],
    "plant": [(984, 998)],
}
OBJECT_LOGIT = 7.0
"""A class is a tag above this, which gives most photos one or two."""


def with_ending(model: Path, steps: list[tuple[str, np.ndarray | None]], tags: int):
    proto = onnx.load(model)
    graph, value = proto.graph, proto.graph.output.pop().name
    for number, (operator, weights) in enumerate([*steps, ("Sigmoid", None)]):
        inputs, value = [value], "tags" if operator == "Sigmoid" else f"tagger{number}"
        if weights is not None:
            inputs.append(f"tagger{number}.weights")
            graph.initializer.append(numpy_helper.from_array(np.float32(weights), inputs[1]))
        graph.node.append(helper.make_node(operator, inputs, [value]))
    graph.output.append(helper.make_tensor_value_info(value, onnx.TensorProto.FLOAT, ["N", tags]))
    return proto


def themes(model: Path) -> onnx.ModelProto:
    """A theme's logit is that of its classes' total probability."""
    members = np.zeros((1000, len(THEMES)))
    for theme, ranges in enumerate(THEMES.values()):
        for first, last in ranges:
            members[first : last + 1, theme] = 1
    for_and_against = np.hstack([members, 1 - members])
    difference = np.vstack([np.eye(len(THEMES)), -np.eye(len(THEMES))])
    steps = [("Softmax", None), ("MatMul", for_and_against), ("Log", None), ("MatMul", difference)]
    return with_ending(model, steps, len(THEMES))


if __name__ == "__main__":
    model, out = map(Path, sys.argv[1:])
    out.mkdir(exist_ok=True)
    onnx.save(themes(model), out / "themes.onnx")
    onnx.save(with_ending(model, [("Sub", np.array(OBJECT_LOGIT))], 1000), out / "objects.onnx")
