"""Chooses the peer's library and precision: the quickest that is as accurate as a bundle.

    .venv/peers/bin/python benchmarks/peers/tune.py BUNDLE PHOTOS OUT --floats model.onnx

It writes OUT/tuned.json, for main.py. Run it on the processor that will serve.
"""

import argparse
import json
import os
import random
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Any

import nncf
import numpy as np
import openvino
from engines import Form, for_pixels, output_of, read_graph
from numpy.typing import NDArray
from photo import decode, normalise
from resizing import resize

CORES = len(os.sched_getaffinity(0))
Rows = list[NDArray[Any]]


def precisions(name: str, file: Path) -> Iterator[Form]:
    """The layers that are not quantised can run in floats, or in bf16 on some processors."""
    has_bf16 = "BF16" in openvino.Core().get_property("CPU", "OPTIMIZATION_CAPABILITIES")
    for rest in ["f32", "bf16"] if has_bf16 else ["f32"]:
        settings = {"INFERENCE_PRECISION_HINT": rest}
        yield Form(f"OpenVINO, {name}, {rest}", "openvino", str(file), settings)


def own_forms(floats: Path, manifest: dict[str, Any], rows: Rows, out: Path) -> Iterator[Form]:
    """What OpenVINO's own tools make of the float model."""

    def save(graph: Any, name: str) -> Path:
        openvino.save_model(graph, out / f"{name}.xml", compress_to_fp16=False)
        return out / f"{name}.xml"

    yield from precisions("floats", floats)
    graph = read_graph(str(floats), manifest)
    data = nncf.Dataset(rows, lambda pixels: normalise(pixels, manifest["input"]))
    kinds = [node.get_type_name() for node in graph.get_ops()]
    if kinds.count("MatMul") > kinds.count("Convolution"):
        bytes_only = save(nncf.compress_weights(graph.clone()), "int8-weights")
        for size in (32, 128):
            settings = {"INFERENCE_PRECISION_HINT": "f32", "DYNAMIC_QUANTIZATION_GROUP_SIZE": size}
            yield Form(f"OpenVINO, int8 in groups of {size}", "openvino", str(bytes_only), settings)
        recipes = {"smoothed": {"model_type": nncf.ModelType.TRANSFORMER}}
    else:
        recipes = {preset.value: {"preset": preset} for preset in nncf.QuantizationPreset}
    for name, recipe in recipes.items():
        quantised = nncf.quantize(graph.clone(), data, subset_size=len(rows), **recipe)
        yield from precisions(f"{name} int8", save(quantised, name))


def outputs(form: Form, manifest: dict[str, Any], rows: Rows) -> NDArray[Any]:
    with ThreadPoolExecutor(CORES) as pool:
        return np.stack([it.ravel() for it in pool.map(for_pixels(form, manifest, CORES), rows)])


def agreement(got: NDArray[Any], wanted: NDArray[Any], form: str) -> NDArray[Any]:
    """For each photo, whether a classifier keeps its label, or else the outputs' cosine."""
    if form in ("logits", "probabilities"):
        return np.asarray(got.argmax(1) == wanted.argmax(1), float)
    lengths = np.linalg.norm(got, axis=1) * np.linalg.norm(wanted, axis=1)
    return np.asarray((got * wanted).sum(1) / lengths, float)


def cpu_ms(forms: list[Form], manifest: dict[str, Any], rows: Rows) -> list[float]:
    """The median for a photo. The forms take turns, so a change of speed falls on all alike."""
    runs = [for_pixels(form, manifest) for form in forms]
    times: list[list[float]] = [[] for _ in forms]
    for turn in range(3):
        for run, own in zip(runs, times, strict=True):
            run(rows[0])
            for pixels in rows[turn::3][:5]:
                before = time.process_time()
                run(pixels)
                own.append(1e3 * (time.process_time() - before))
    return [statistics.median(own) for own in times]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("bundle", type=Path)
    parser.add_argument("photos", type=Path, help="JPEGs that had no part in making the bundle")
    parser.add_argument("out", type=Path)
    parser.add_argument("--floats", type=Path, required=True, help="the model before quantising")
    parser.add_argument("--calibrate", type=int, default=300, help="photos to quantise on")
    parser.add_argument("--check", type=int, default=2000, help="others, to measure agreement on")
    args = parser.parse_args()
    bundle, floats, out = args.bundle.resolve(), args.floats.resolve(), args.out.resolve()
    manifest = json.loads((bundle / "manifest.json").read_text())
    files = sorted(it for it in args.photos.rglob("*") if it.suffix.lower() in (".jpg", ".jpeg"))
    if len(files) < (count := args.calibrate + args.check):
        parser.error(f"`--calibrate` and `--check` need {count} JPEGs, and there are {len(files)}")
    files = random.Random(0).sample(files, count)
    rows = [decode(it.read_bytes(), manifest["input"], resize) for it in files]
    calibration, rows = rows[: args.calibrate], rows[args.calibrate :]
    out.mkdir(parents=True, exist_ok=True)

    forms = [
        Form("ONNX Runtime, the bundle's", "onnxruntime", str(bundle / "model.onnx")),
        *precisions("the bundle's", bundle / "model.onnx"),
        *own_forms(floats, manifest, calibration, out),
    ]
    wanted = outputs(Form("floats", "onnxruntime", str(floats)), manifest, rows)
    kind = output_of(manifest).get("form", "")
    kept = [agreement(outputs(form, manifest, rows), wanted, kind) for form in forms]
    tried = []
    for form, own, ms in zip(forms, kept, cpu_ms(forms, manifest, rows), strict=True):
        # A loss within two standard errors may be chance, and the peer gets the benefit of it.
        loss = kept[0] - own
        is_accurate = bool(loss.mean() <= 2 * loss.std() / len(loss) ** 0.5)
        tried.append(
            {"form": asdict(form), "ms": ms, "agreement": own.mean(), "is_accurate": is_accurate}
        )
        print(f"{form.name:36} {ms:7.2f} ms, agrees {own.mean():.4f}", "" if is_accurate else "x")
    best = min((it for it in tried if it["is_accurate"]), key=lambda it: it["ms"])
    tuned = {"model": manifest["files"]["model.onnx"], "best": best, "tried": tried}
    (out / "tuned.json").write_text(json.dumps(tuned | {"photos": len(rows)}, indent=2))
    print(f"The quickest that is as accurate, on {len(rows)} photos: {best['form']['name']}")


if __name__ == "__main__":
    main()
