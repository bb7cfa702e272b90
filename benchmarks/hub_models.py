"""How often a JPEG sent to a frontend gets the label that the model's own pipeline gives it.

That pipeline is timm's transform or the Hugging Face processor, and then PyTorch. tailcut gets only
the exported ONNX file and the configuration beside it. docs/models.md has the results.

    .venv/bin/uv venv runs/hub/venv
    .venv/bin/uv pip install -p runs/hub/venv timm transformers onnxscript onnxruntime
    PYTHONPATH=harness runs/hub/venv/bin/python benchmarks/hub_models.py PHOTOS runs/hub

Exports and the pipelines' labels are kept in the second folder, so a second run is quick.
"""

import argparse
import json
import os
import random
import shlex
import tempfile
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import timm
import torch
import transformers
from huggingface_hub import snapshot_download
from PIL import Image, ImageOps

from fleets import WORKLOAD, fleet_up

MODELS = [
    "timm/resnet18.a1_in1k",
    "timm/resnet50.a1_in1k",
    "timm/mobilenetv3_large_100.ra_in1k",
    "microsoft/resnet-50",
    "timm/vit_tiny_patch16_224.augreg_in21k_ft_in1k",
    "google/vit-base-patch16-224",
]
CORES = len(os.sched_getaffinity(0))
PHONE_PIXELS = 4032 * 3024


def own_pipeline(name: str) -> tuple[Callable[[Image.Image], torch.Tensor], torch.nn.Module]:
    if name.startswith("timm/"):
        model = timm.create_model(f"hf-hub:{name}", pretrained=True).eval()
        return timm.data.create_transform(**timm.data.resolve_model_data_config(model)), model
    processor = transformers.AutoImageProcessor.from_pretrained(name)
    model = transformers.AutoModelForImageClassification.from_pretrained(name).eval()
    return lambda photo: processor(photo, return_tensors="pt").pixel_values[0], model


def upright(path: Path) -> Image.Image:
    return ImageOps.exif_transpose(Image.open(path)).convert("RGB")


def export(name: str, folder: Path, photo: Path) -> None:
    snapshot_download(name, allow_patterns="*config.json", local_dir=folder)
    prepare, model = own_pipeline(name)
    torch.onnx.export(model, (prepare(upright(photo))[None],), folder / "model.onnx", verbose=False)


def own_labels(name: str, photos: list[Path]) -> list[int]:
    prepare, model = own_pipeline(name)

    @torch.inference_mode()
    def label(path: Path) -> int:
        output = model(prepare(upright(path))[None])
        return int(getattr(output, "logits", output).argmax())

    with ThreadPoolExecutor(CORES) as pool:
        return list(pool.map(label, photos))


def served_labels(model: Path, photos: list[Path], flags: list[str]) -> list[int]:
    with tempfile.TemporaryDirectory() as scratch:
        workload = Path(scratch, "workload.toml")
        sizes = {"servers": 4, "frontends": 1, "racks": 5, "lanes": 1}
        workload.write_text(WORKLOAD.format(deadline_ms=30_000, median_ms=0, **sizes))
        arguments = "--policy", "plain", "--bundle", model, *flags
        with fleet_up(workload, Path(scratch, "state"), *arguments) as fleet:

            def label(path: Path) -> int:
                url = f"http://{fleet.http}/classify"
                with urllib.request.urlopen(url, path.read_bytes()) as response:
                    return int(json.load(response)["classes"][0])

            with ThreadPoolExecutor(4) as pool:
                return list(pool.map(label, photos))


def enlarged(path: Path, folder: Path) -> Path:
    """At 12 megapixels, with noise in place of the fine detail that a sensor would have added."""
    if not (large := folder / path.name).exists():
        photo = upright(path)
        scale = (PHONE_PIXELS / photo.width / photo.height) ** 0.5
        size = [round(side * scale) for side in photo.size]
        pixels = np.asarray(photo.resize(size, Image.Resampling.LANCZOS))
        noise = np.random.default_rng(0).integers(-6, 7, (*pixels.shape[:2], 1), np.int16)
        folder.mkdir(parents=True, exist_ok=True)
        Image.fromarray((pixels + noise).clip(0, 255).astype(np.uint8)).save(large, quality=85)
    return large


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("photos", type=Path, help="a folder of JPEGs")
    parser.add_argument("kept", type=Path, help="a folder for the exports and the own labels")
    parser.add_argument("--models", nargs="+", default=MODELS)
    parser.add_argument("--count", type=int, default=2000)
    parser.add_argument("--large", action="store_true", help="enlarge them to a phone's size")
    parser.add_argument("--flags", type=shlex.split, default=[], help="more for `tailcut up`")
    args = parser.parse_args()
    torch.set_num_threads(1)

    photos = sorted(x for x in args.photos.rglob("*") if x.suffix.lower() in (".jpg", ".jpeg"))
    photos = random.Random(0).sample(photos, args.count)
    if args.large:
        with ThreadPoolExecutor(CORES) as pool:
            photos = list(pool.map(lambda path: enlarged(path, args.kept / "large"), photos))
    for name in args.models:
        folder = args.kept.resolve() / name.partition("/")[2]
        if not (folder / "model.onnx").exists():
            export(name, folder, photos[0])
        kept = folder / f"own-{args.photos.name}-{args.count}{'-large' * args.large}.npy"
        if not kept.exists():
            np.save(kept, own_labels(name, photos))
        same = np.load(kept) == served_labels(folder / "model.onnx", photos, args.flags)
        print(f"{name}: the same label for {same.sum()} of {len(same)}", flush=True)


if __name__ == "__main__":
    main()
