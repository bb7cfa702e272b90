"""Builds a model with its library's own code, and writes it as ONNX with its configuration."""

import json
import logging
import os
import shutil
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
import torch
from PIL import Image

from . import CannotExport
from .cache import PROCESSORS

Config = dict[str, Any]

TOLERANCE = 1e-3
"""How far an export's output may be from PyTorch's, as a share of the largest value."""


@dataclass
class Loaded:
    model: torch.nn.Module
    shape: tuple[int, ...]
    """Of one image."""
    config: Config
    output_name: str
    """tailcut takes an output's meaning from its name, its last operator and `config`."""
    output: Callable[[Any], torch.Tensor]
    method: str = "__call__"


class OneOutput(torch.nn.Module):
    def __init__(self, loaded: Loaded):
        super().__init__()
        self.model, self.method, self.output = loaded.model, loaded.method, loaded.output

    def forward(self, image: torch.Tensor) -> torch.Tensor:
        return self.output(getattr(self.model, self.method)(image))


def export(source: Path, file: Path) -> None:
    warnings.simplefilter("ignore")
    logging.getLogger("torch.onnx").setLevel(logging.ERROR)
    with _explained():
        config = json.loads((source / "config.json").read_bytes())
        # A timm model that transformers has wrapped has both fields.
        is_timm = "architecture" in config and not config.get("architectures")
        loaded = (_from_timm if is_timm else _from_transformers)(source, config)
        _write(loaded, file)
    file.with_name("config.json").write_text(json.dumps(loaded.config, indent=2))
    for name in PROCESSORS:
        if (source / name).exists():
            shutil.copy(source / name, file.parent)


def _from_timm(source: Path, config: Config) -> Loaded:
    import timm

    model = timm.create_model(f"local-dir:{source}", pretrained=True)
    subset = timm.data.infer_imagenet_subset(model)
    if subset and not config.keys() & {"label_names", "id2label"}:
        info = timm.data.ImageNetInfo(subset)
        names = [info.index_to_description(index) for index in range(model.num_classes)]
        config = config | {"label_names": names}
        print(f"note: it lists no labels, so like timm we take its {len(names)} for ImageNet's")
    shape = timm.data.resolve_model_data_config(model)["input_size"]
    name = "logits" if model.num_classes else "embedding"
    return Loaded(model, tuple(shape), config, name, lambda output: output)


def _from_transformers(source: Path, config: Config) -> Loaded:
    import transformers

    [architecture, *_] = config.get("architectures") or ["an unnamed architecture"]
    kind = getattr(transformers, architecture, None)
    is_known = isinstance(kind, type) and issubclass(kind, transformers.PreTrainedModel)
    if not is_known or config.get("auto_map"):
        raise CannotExport(
            f"{architecture} needs code that is not part of transformers "
            f"{transformers.__version__}, and tailcut runs none from a model's repository"
        )
    is_classifier = "ForImageClassification" in architecture
    if "pretrained_cfg" not in config and not any((source / name).exists() for name in PROCESSORS):
        raise CannotExport(
            "it has no preprocessor_config.json, which says how it takes photos",
            "if it is a model of images, save its processor beside it with `save_pretrained`",
        )
    if not is_classifier and not architecture.endswith(("Model", "VisionModelWithProjection")):
        raise CannotExport(f"{architecture} gives neither an image's classes nor its embedding")

    model = _load(source, architecture)
    processor = transformers.AutoImageProcessor.from_pretrained(source, trust_remote_code=False)
    shape = processor(Image.new("RGB", (64, 64)), return_tensors="pt").pixel_values.shape[1:]
    if architecture.endswith("WithProjection"):
        return Loaded(model, shape, config, "embedding", lambda x: x.image_embeds)
    if not is_classifier:
        # CLIP and its like give the embedding that a text's is compared with.
        method = "get_image_features" if hasattr(model, "get_text_features") else "__call__"
        return Loaded(
            model, shape, config, "embedding", lambda x: x.pooler_output.flatten(1), method
        )
    if model.config.problem_type == "multi_label_classification":
        return Loaded(model, shape, config, "tags", lambda x: x.logits.sigmoid())
    return Loaded(model, shape, config, "logits", lambda x: x.logits)


def _load(source: Path, architecture: str) -> Any:
    import transformers

    transformers.logging.disable_progress_bar()
    model, report = getattr(transformers, architecture).from_pretrained(
        source,
        use_safetensors=True,
        trust_remote_code=False,
        # A configuration could otherwise name a repository to take this from.
        attn_implementation="eager",
        dtype=torch.float32,
        output_loading_info=True,
    )
    if missing := sorted(report["missing_keys"]):
        raise CannotExport(
            f"its weights lack `{missing[0]}`, which would be random", "save the whole model again"
        )
    return model


def text_rows(source: Path, texts: list[str]) -> Iterator[np.ndarray]:
    """For a model that has been exported: each text's weights for an image's embedding of length 1,
    and then its bias. Each text is read alone, so that none depends on the others, and on one
    core, since threads that share a text wait for each other on a busy machine (journal 4641)."""
    import transformers

    transformers.logging.set_verbosity_error()
    torch.set_num_threads(1)
    with _explained(), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        model = _load(source, json.loads((source / "config.json").read_bytes())["architectures"][0])
        tokenizer = transformers.AutoTokenizer.from_pretrained(source, trust_remote_code=False)
        # SigLIP was trained on padded texts, and reads its last place.
        padding = "max_length" if "siglip" in model.config.model_type else False
        longest = model.config.text_config.max_position_embeddings
        bias = getattr(model, "logit_bias", torch.zeros(1)).reshape(1)

        @torch.inference_mode()
        def read(tokens: Any) -> np.ndarray:
            [row] = model.get_text_features(**tokens).pooler_output
            return torch.cat([row / row.norm() * model.logit_scale.exp(), bias]).numpy()

        options = {"max_length": longest, "truncation": True, "return_tensors": "pt"}
        yield from pool.map(read, [tokenizer(text, padding=padding, **options) for text in texts])


@contextmanager
def _explained() -> Iterator[None]:
    try:
        yield
    except CannotExport:
        raise
    except Exception as error:
        problem = str(error).strip().partition("\n")[0]
        raise CannotExport(f"its library fails with {type(error).__name__}: {problem}") from None


def _write(loaded: Loaded, file: Path) -> None:
    from onnx_ir.passes.common import ClearMetadataAndDocStringPass

    model = OneOutput(loaded).eval()
    images = torch.randn(2, *loaded.shape, generator=torch.Generator().manual_seed(0))
    program = torch.onnx.export(
        model,
        (images,),
        input_names=["image"],
        output_names=["tailcut.output"],
        dynamic_shapes=({0: "batch"},),
        dynamo=True,
        verbose=False,
    )
    assert program is not None
    # PyTorch names each value after its operator, and one of those is `embedding`.
    graph = program.model.graph
    computed = [value for node in graph.all_nodes() for value in node.outputs]
    for value in [*computed, *graph.initializers.values()]:
        if value.name == loaded.output_name:
            value.name = f"{value.name}.inner"
    graph.outputs[0].name = loaded.output_name
    # Those hold this machine's paths, which would make the digest differ from another's.
    ClearMetadataAndDocStringPass()(program.model)
    program.save(file, external_data=False)

    with torch.inference_mode():
        expected = model(images[:1]).numpy()
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(file, options, providers=["CPUExecutionProvider"])
    [given] = session.run(None, {"image": images[:1].numpy()})
    if not np.abs(given - expected).max() <= TOLERANCE * np.abs(expected).max():
        raise CannotExport("its export does not give the output that PyTorch gives")
