"""Models of timm and transformers, by name or folder. They are tiny, and nothing is downloaded."""

import json
import os
import shutil
import subprocess
import sys

import numpy as np
import pytest
from PIL import Image

from clients import request
from fleets import ROOT, TAILCUT, free_ports
from tailcut.export import CannotExport
from tailcut.export.cache import exported
from tailcut.train import train

NAMES = ["cat", "dog", "owl"]


def export_apart(folder):
    """As the commands do, since a process that exports and runs autograd cannot fork workers."""
    subprocess.run([sys.executable, "-m", "tailcut.export", folder], check=True)


@pytest.fixture(autouse=True)
def offline(nodes, tmp_path, monkeypatch):
    places = {"XDG_CACHE_HOME": tmp_path / "cache", "HF_HUB_CACHE": tmp_path / "hub"}
    for name, value in (places | {"HF_HUB_OFFLINE": 1, "OMP_NUM_THREADS": 1}).items():
        monkeypatch.setenv(name, str(value))
        nodes.environment[name] = str(value)


@pytest.fixture
def photo(tmp_path):
    pixels = np.random.default_rng(0).integers(0, 256, (6, 8, 3), np.uint8)
    Image.fromarray(pixels).resize((120, 90)).save(path := tmp_path / "photo.png")
    return path


def in_hub_cache(tmp_path, name: str):
    repository, commit = tmp_path / "hub" / f"models--{name.replace('/', '--')}", "0" * 40
    (repository / "refs").mkdir(parents=True)
    (repository / "refs/main").write_text(commit)
    return repository / "snapshots" / commit


def saved_dino(folder, kind: str, **fields):
    """Returns the model's own pipeline."""
    import torch
    import transformers

    torch.manual_seed(0)
    sizes = {"hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2, "image_size": 56}
    config = transformers.Dinov2Config(id2label=dict(enumerate(NAMES)), **sizes, **fields)
    model = getattr(transformers, kind)(config).eval()
    processor = transformers.BitImageProcessor(size={"shortest_edge": 32}, crop_size=28)
    model.save_pretrained(folder)
    processor.save_pretrained(folder)
    return torch.no_grad()(lambda path: model(**processor(Image.open(path), return_tensors="pt")))


def answer_for(nodes, photo, route: str) -> dict:
    nodes.server().ready()
    return request(nodes.frontend(), route, photo.read_bytes())[1]


def test_a_name_on_the_hub_gives_the_models_own_embedding(nodes, tmp_path, photo):
    own = saved_dino(folder := in_hub_cache(tmp_path, "owner/dino.small"), "Dinov2Model")
    # Each test exports here, where PyTorch has been imported already.
    export_apart(folder)
    for revision in ["", "@main"]:
        assert "exporting" not in nodes.run("deploy", f"hf://owner/dino.small{revision}").stderr
    answer = answer_for(nodes, photo, "/v2/models/dino.small/embed")
    np.testing.assert_allclose(answer["embedding"], own(photo).pooler_output[0], atol=1e-3)
    assert "cannot be downloaded" in nodes.run("deploy", "hf://owner/other", check=False).stderr


@pytest.mark.parametrize("problem", [None, "multi_label_classification"])
def test_a_transformers_folder_gives_its_own_labels_or_tags(nodes, tmp_path, photo, problem):
    own = saved_dino(tmp_path / "pets", "Dinov2ForImageClassification", problem_type=problem)
    export_apart(tmp_path / "pets")
    nodes.run("deploy", tmp_path / "pets")
    answer, logits = answer_for(nodes, photo, "/v2/models/pets/classify"), own(photo).logits[0]
    expected = (logits.sigmoid() if problem else logits.softmax(0)).tolist()
    found = dict(zip(answer["labels"], answer["scores"], strict=True))
    np.testing.assert_allclose([found[name] for name in NAMES], expected, atol=1e-4)
    assert ("tags" in answer) == bool(problem)


@pytest.mark.parametrize("kind", ["CLIPVisionModel", "TimmWrapperModel", "a timm tagger"])
def test_a_saved_model_answers_as_its_pipeline_does(nodes, tmp_path, photo, kind):
    import timm
    import transformers

    if kind == "CLIPVisionModel":
        sizes = {"hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
        model = transformers.CLIPVisionModel(transformers.CLIPVisionConfig(**sizes))
        images = transformers.CLIPImageProcessor(image_mean=[0.1] * 3)
        processor = transformers.CLIPProcessor(images, transformers.CLIPTokenizer())
    else:
        backbone = timm.create_model("test_resnet", num_classes=3)
        timm.models.save_for_hf(backbone, base := tmp_path / "base", safe_serialization=True)
        processor = transformers.AutoImageProcessor.from_pretrained(base)
        model = transformers.AutoModel.from_pretrained(base)
    if kind == "a timm tagger":
        model = transformers.AutoModelForImageClassification.from_pretrained(
            base, problem_type="multi_label_classification", id2label=dict(enumerate(NAMES))
        )
    for part in model, processor:
        part.save_pretrained(folder := tmp_path / "saved")
    export_apart(folder)
    nodes.run("deploy", folder)
    if kind == "a timm tagger":
        own = transformers.pipeline("image-classification", str(folder))(str(photo))
        found, expected = answer_for(nodes, photo, "/classify")["scores"], [x["score"] for x in own]
    else:
        own = transformers.pipeline("image-feature-extraction", str(folder))
        found, [expected] = (
            answer_for(nodes, photo, "/embed")["embedding"],
            own(str(photo), pool=True),
        )
    np.testing.assert_allclose(found, expected, atol=0.02 * np.abs(expected).max())


@pytest.mark.parametrize("kind", ["CLIPModel", "SiglipModel", "CLIPVisionModelWithProjection"])
def test_a_model_of_texts_and_images_gives_its_images_embedding(nodes, tmp_path, photo, kind):
    import torch
    import transformers

    sizes = {"hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
    has_text, architecture = "Vision" not in kind, getattr(transformers, kind)
    fields = {"text_config": sizes, "vision_config": sizes} if has_text else sizes
    model = architecture(architecture.config_class(**fields)).eval()
    processor = getattr(transformers, f"{'CLIP' if 'CLIP' in kind else 'Siglip'}ImageProcessor")()
    for part in model, processor:
        part.save_pretrained(folder := tmp_path / "saved")
    export_apart(folder)
    nodes.run("deploy", folder)
    text = {"input_ids": torch.ones(1, 4, dtype=int)} if has_text else {}
    [own] = model(**processor(Image.open(photo), return_tensors="pt"), **text).image_embeds
    found = torch.tensor(answer_for(nodes, photo, "/embed")["embedding"])
    assert torch.cosine_similarity(found, own, 0) > 0.999


def test_a_timm_folder_is_trained_and_gets_imagenets_labels(nodes, tmp_path, photo):
    import timm
    import torch

    torch.manual_seed(0)
    small, folder = {"input_size": (3, 16, 16)}, tmp_path / "tiny.in1k"
    model = timm.create_model("test_resnet", pretrained_cfg_overlay=small).eval()
    timm.models._hub.save_for_hf(model, folder, safe_serialization=True)
    export_apart(folder)
    (data := tmp_path / "data").mkdir()
    for number, colour in enumerate(np.random.default_rng(0).integers(0, 256, (120, 3))):
        Image.new("RGB", (8, 8), tuple(colour)).save(data / f"{number}.png")
    report = train(folder, data, tmp_path / "out", k=2, steps=0, quantise=False, threads=2)
    nodes.run("deploy", report.bundle)

    answer = answer_for(nodes, photo, "/v2/models/tiny.in1k/classify?top=1000")
    prepare = timm.data.create_transform(**timm.data.resolve_model_data_config(model))
    expected = model(prepare(Image.open(photo))[None])[0].softmax(0).detach()
    np.testing.assert_allclose(answer["scores"], expected[answer["classes"]], rtol=1e-4)
    assert answer["labels"][answer["classes"].index(0)] == "tench, Tinca tinca"


def test_no_code_that_comes_with_a_model_is_run(tmp_path):
    saved_dino(whole := tmp_path / "whole", "Dinov2Model")
    (whole / "theirs.py").write_text(f"open({str(tmp_path / 'ran')!r}, 'w')")

    def refusal(file="config.json", **changes) -> str:
        folder = shutil.copytree(whole, tmp_path / "changed", dirs_exist_ok=True)
        (folder / file).write_text(json.dumps(json.loads((whole / file).read_text()) | changes))
        with pytest.raises(CannotExport) as raised:
            exported(folder)
        return str(raised.value)

    assert "runs none" in refusal(auto_map={"AutoModel": "theirs.Model"})
    assert "runs none" in refusal(architectures=["pipeline"])
    theirs = {"image_processor_type": "Own", "auto_map": {"AutoImageProcessor": "theirs.Own"}}
    assert "custom code" in refusal("preprocessor_config.json", **theirs)
    assert "would be random" in refusal(num_hidden_layers=2)
    (whole / "model.safetensors").rename(whole / "pytorch_model.bin")
    with pytest.raises(CannotExport, match="can run code"):
        exported(whole)
    assert not (tmp_path / "ran").exists() and not list(tmp_path.glob("cache/tailcut/exports/*"))


def test_a_timeout_that_is_too_long_for_the_system_does_not_stop_a_download(tmp_path):
    """Nothing listens at the port, which only a client that got as far as connecting finds out."""
    program = "from tailcut.export import hub; hub.model_info = ask; hub.download('hf://a/b')"
    ask = "import huggingface_hub as it; ask = lambda *_, **__: it.hf_hub_download('a/b', 'c')"
    environment = os.environ | {"HF_HUB_ETAG_TIMEOUT": "1500000000", "HF_HUB_OFFLINE": "0"}
    environment["HF_ENDPOINT"] = f"http://127.0.0.1:{free_ports(1)[0]}"
    result = subprocess.run(
        [sys.executable, "-c", f"{ask}; {program}"], env=environment, capture_output=True, text=True
    )
    assert "cannot be downloaded" in result.stderr and "too large" not in result.stderr


def test_a_missing_extra_is_named(tmp_path):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "bare"], check=True)
    command = [shutil.copy(TAILCUT, tmp_path / "bare/bin"), "up", "--bundle=hf://owner/name"]
    environment = os.environ | {"PYTHONPATH": str(ROOT / "python")}
    result = subprocess.run(command, env=environment, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode and "pip install 'WHEEL[hub]'" in result.stderr
