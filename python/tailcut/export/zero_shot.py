"""A tagger for any labels, from a model of texts and images such as SigLIP or CLIP.

It is the export of the image half, and one more layer that holds the labels' embeddings. Those are
cached one by one, so new labels cost only their own time (journal 4302).
"""

import hashlib
import json
import os
import shutil
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from onnx import helper, numpy_helper

from . import CannotExport
from .cache import MODEL, PROCESSORS, TOKENIZER, digest, drafted, files_of, linked

PROMPT = "This is a photo of {}."
"""That of the pipeline in transformers."""

LOW_SCORES = (
    "SigLIP seldom gives a broad label a probability of 0.5, so for `tags` pass a `--threshold` "
    "such as 0.001, or pass `--form logits` for one label a photo"
)

WEIGHTS = "weights.bin"
SMALL_BYTES = 1024


def takes_any_labels(source: Path) -> bool:
    config = json.loads((source / "config.json").read_bytes())
    return "text_config" in config and "ForImage" not in str(config.get("architectures"))


def with_labels(source: Path, export: Path, names: list[str], prompt: str | None) -> Path:
    """The ONNX file for these labels, with its configuration beside it. `export` is the model's."""
    prompt = PROMPT if prompt is None else prompt
    if prompt.count("{}") != 1:
        raise CannotExport(
            "`--prompt` must have one `{}`, where each label goes", f"pass one such as '{PROMPT}'"
        )
    _check(names)
    if not (tokenizer := files_of(source, TOKENIZER)):
        raise CannotExport(
            "it has no tokenizer, so it cannot read labels",
            "save its whole processor beside it with `save_pretrained`",
        )
    texts = [prompt.replace("{}", name) for name in names]
    ends = " to ".join(f"`{text}`" for text in dict.fromkeys([texts[0], texts[-1]]))
    print(f"note: photos are compared with {ends} ({len(texts)} in all)", flush=True)
    reader = f"{export.parent.name}-{digest(tokenizer)}"
    kept = export.parents[1] / _hash([reader, names, texts])
    if not kept.exists():
        rows = _rows(source, export.parents[2] / "texts" / reader, texts)
        with drafted(kept) as draft:
            _write(export, draft, names, rows)
    return kept / MODEL


def _check(names: list[str]) -> None:
    hint = "give one label a line, each once"
    if not names or not all(name.strip() for name in names):
        raise CannotExport("`--labels` has an empty label, or none", hint)
    [(name, count)] = Counter(names).most_common(1)
    if count > 1:
        raise CannotExport(f"`--labels` has `{name}` {count} times", hint)


def _rows(source: Path, cache: Path, texts: list[str]) -> np.ndarray:
    """Each text's weights, and then its bias."""
    files = {text: cache / f"{_hash(text)}.npy" for text in texts}
    if new := [text for text, file in files.items() if not file.exists()]:
        print(f"note: reading {len(new)} new labels", flush=True)
        from .libraries import text_rows

        cache.mkdir(parents=True, exist_ok=True)
        with linked(files_of(source) + files_of(source, TOKENIZER)) as folder:
            for text, row in zip(new, text_rows(folder, new), strict=True):
                with tempfile.NamedTemporaryFile(dir=cache, delete=False) as draft:
                    np.save(draft, row)
                    draft.flush()
                    os.fsync(draft)
                os.replace(draft.name, files[text])
    return np.stack([np.load(files[text]) for text in texts])


def _write(export: Path, folder: Path, names: list[str], rows: np.ndarray) -> None:
    config = json.loads(export.with_name("config.json").read_bytes())
    # SigLIP judges each label alone, and CLIP only against the others.
    is_tagger = "siglip" in config["model_type"]
    if len(names) < 2 and not is_tagger:
        raise CannotExport("this model chooses between labels", "give two or more in `--labels`")
    if is_tagger:
        print(f"note: {LOW_SCORES}", flush=True)
    config["problem_type"] = f"{'multi' if is_tagger else 'single'}_label_classification"
    config["id2label"] = dict(enumerate(names))
    (folder / "config.json").write_text(json.dumps(config, indent=2))
    for name in PROCESSORS:
        if export.with_name(name).exists():
            shutil.copy(export.with_name(name), folder)

    model = _with_weights_in(export, folder / WEIGHTS)
    graph, embedding = model.graph, model.graph.output.pop()
    constants = {"axes": np.array([1]), "weights": rows[:, :-1].T, "bias": rows[:, -1]}
    graph.initializer.extend(
        numpy_helper.from_array(values, f"labels.{name}") for name, values in constants.items()
    )
    steps = [
        ("ReduceL2", [embedding.name, "labels.axes"], "labels.length"),
        ("Div", [embedding.name, "labels.length"], "labels.unit"),
        ("Gemm", ["labels.unit", "labels.weights", "labels.bias"], "logits"),
    ]
    graph.node.extend(helper.make_node(kind, inputs, [output]) for kind, inputs, output in steps)
    shape: list[str | int] = ["batch", len(names)]
    graph.output.append(helper.make_tensor_value_info("logits", onnx.TensorProto.FLOAT, shape))
    (folder / MODEL).write_bytes(model.SerializeToString())


def _with_weights_in(export: Path, link: Path) -> onnx.ModelProto:
    """Its weights stay in the export's file, so each list of labels takes next to no disk."""
    content, end = export.read_bytes(), 0
    model = onnx.load_from_string(content)
    try:
        link.hardlink_to(export)
    except OSError:
        return model
    for tensor in model.graph.initializer:
        if len(values := tensor.raw_data) > SMALL_BYTES:
            start = content.index(values, end)
            end = start + len(values)
            onnx.external_data_helper.set_external_data(tensor, link.name, start, len(values))
            tensor.ClearField("raw_data")
    return model


def _hash(value: Any) -> str:
    return hashlib.sha256(json.dumps(value).encode()).hexdigest()[:24]
