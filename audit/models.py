"""The models that serve beside the demo's, each with an album of images to ask it about.

They have random weights, and get their bundles from `tailcut train`, as a user's would.
"""

import gzip
import json
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
from onnx import numpy_helper
from PIL import Image, ImageOps

from .plan import FIXED_SHARE
from .processes import PIPES, spawn

DEMO = Path(__file__).parent.parent / "demo"
SIDE = 48
MEAN, STD = 127.0, 128.0
# The tagger's album begins with images of one shade each, which no ordinary client sends. The model
# gives NaN for the first, and the others crash or hang the audit's backend.
GIVES_NAN, CRASHES, HANGS = 0, 1, 2
SHADES = {GIVES_NAN: 253, CRASHES: 251, HANGS: 247}

# What the tagger is configured to ask of a reconstruction, if the request does not say.
DEFAULT_MIN_CONFIDENCE = {"tagger": 0.7}

_FEATURES = """
    a = Conv (image, w1, b1)
    b = Clip (a, zero, six)
    c = Conv (b, w2, b2)
    d = Clip (c, zero, six)
    e = GlobalAveragePool (d)
    features = Flatten (e)
    f = MatMul (features, w3)
"""
_CLASSIFIER = f"""
    g (float[N, 3, {SIDE}, {SIDE}] image) => (float[N, 10] scores) {{
        {_FEATURES}
        scores = Add (f, b3)
    }}
"""
_TAGGER = f"""
    g (float[N, 3, {SIDE}, {SIDE}] image) => (float[N, 5] tags, float[N, 16] features) {{
        {_FEATURES}
        flat = Flatten (image)
        darkest = ReduceMin <axes = [1]> (flat)
        distance = Sub (shade, darkest)
        one_or_nan = Div (distance, distance)
        h = Add (f, b3)
        logits = Mul (h, one_or_nan)
        tags = Sigmoid (logits)
    }}
"""


def write(tailcut: Path, folder: Path, own: tuple[Path, Path] | None):
    """Leaves `albums/MODEL.npy`, and in `bundles` all but the demo's versions."""
    albums, work = folder / "albums", folder / "training"
    (work / "photos").mkdir(parents=True)
    albums.mkdir()
    data = gzip.decompress((DEMO / "images/t10k-images-idx3-ubyte.gz").read_bytes())
    fashion = np.frombuffer(data, np.uint8, offset=16).reshape(-1, 1, 28, 28)
    draw = np.random.default_rng(0)
    photos = np.array([_in_colour(image[0], draw) for image in fashion])
    for index, photo in enumerate(photos[-500:]):
        Image.fromarray(photo.transpose(1, 2, 0)).save(work / f"photos/{index}.png")
    shaded = photos.copy()
    for index, shade in SHADES.items():
        shaded[index] = shade
    by_model = {"fashion": fashion, "bare": fashion, "quantised": photos, "tagger": shaded}
    for name, album in by_model.items():
        np.save(albums / name, album)

    onnx.save(_network(_TAGGER, 5, photos, draw), work / "tagger.onnx")
    onnx.save(_network(_CLASSIFIER, 10, photos, draw), work / "float.onnx")
    _quantise(work / "float.onnx", work / "quantised.onnx")
    common = ["--data", work / "photos", "--mean", MEAN, "--std", STD, "--steps", 0, "--threads", 1]
    trainings = [
        spawn(
            [tailcut, "train", "--model", work / f"{name}.onnx", "--form", form, *common]
            + ["--out", folder / "bundles" / name],
            **PIPES,
        )
        for name, form in (("quantised", "logits"), ("tagger", "tag-probabilities"))
    ]
    for training in trainings:
        said = training.communicate()[0]
        assert training.returncode == 0, said
    for name in ("quantised", "tagger"):
        _set_sizes(folder / "bundles" / name / "manifest.json")
    shutil.rmtree(work)
    if own:
        _add_own(*own, folder)


def _in_colour(image, draw) -> np.ndarray:
    """Some have little contrast, so that a scale shared with others would move their scores."""
    ground = draw.integers(0, 240, 3)
    figure = ground + (draw.integers(0, 240, 3) - ground) * draw.choice((0.2, 1))
    picture = ImageOps.colorize(Image.fromarray(image), tuple(ground), tuple(figure.astype(int)))
    return np.array(picture.resize((SIDE, SIDE), Image.Resampling.BILINEAR)).transpose(2, 0, 1)


def _network(text, classes, photos, draw) -> onnx.ModelProto:
    weights = {
        "w1": draw.normal(0, 1, (8, 3, 1, 1)),
        "b1": draw.normal(0.5, 0.3, 8),
        "w2": draw.normal(0, 0.5, (16, 8, 1, 1)),
        "b2": draw.normal(0.5, 0.3, 16),
        "w3": draw.normal(0, 1, (16, classes)),
        "b3": np.zeros(classes),
    }
    constants = {"zero": 0, "shade": (SHADES[GIVES_NAN] - MEAN) / STD, "six": 6}

    def build():
        model = onnx.parser.parse_model('<ir_version: 8, opset_import: ["" : 13]>' + text)
        used = {name for node in model.graph.node for name in node.input}
        model.graph.initializer.extend(
            numpy_helper.from_array(np.float32(value), name)
            for name, value in (weights | constants).items()
            if name in used
        )
        return model

    # Every class gets scores around zero, so that each is the answer for some photos.
    probe = build()
    probe.graph.output.append(onnx.helper.make_empty_tensor_value_info("f"))
    session = onnxruntime.InferenceSession(probe.SerializeToString())
    [scores] = session.run(["f"], {"image": np.float32((photos[:300] - MEAN) / STD)})
    scale = 4 / scores.std(0)
    weights["w3"], weights["b3"] = weights["w3"] * scale, -scores.mean(0) * scale
    return build()


def _quantise(source, target):
    """Dynamically, so that the rows of a batch share a scale. It logs, hence the process."""
    code = "import sys, onnxruntime.quantization as q; q.quantize_dynamic(*sys.argv[1:], "
    code += "weight_type=q.QuantType.QUInt8)"
    subprocess.run([sys.executable, "-c", code, source, target], check=True, **PIPES)


def _set_sizes(path: Path):
    """Times measured on a model of microseconds say nothing of the delay that stands in for it.

    Groups of three get a shrunken window, and the others a plain crop.
    """
    manifest = json.loads(path.read_text())
    for size in manifest["code"]["sizes"]:
        size["work"] = size["members"] / 4
        size["tile"] = [SIDE // 2 if size["members"] == 3 else SIDE - 2] * 2
        size["window"] = [1, 1, SIDE - 2, SIDE - 2]
        size["time"] = FIXED_SHARE + (1 - FIXED_SHARE) * size["work"]
    path.write_text(json.dumps(manifest))


def _add_own(bundle: Path, photos: Path, folder: Path):
    """A bundle of the user's, and some of their photos, squeezed to its size."""
    manifest = json.loads((bundle / "manifest.json").read_text())
    shutil.copytree(bundle, folder / "bundles" / manifest["model"])
    channels, *size = manifest["input"]["shape"]
    assert (manifest["input"]["layout"], channels) == ("CHW", 3), "only CHW in colour is written"
    files = sorted(file for file in photos.rglob("*") if file.suffix.lower() in (".jpg", ".jpeg"))
    album = [
        np.array(Image.open(file).convert("RGB").resize(size[::-1], Image.Resampling.BILINEAR))
        for file in files[:: max(1, len(files) // 300)]
    ]
    np.save(folder / "albums" / manifest["model"], np.transpose(album, (0, 3, 1, 2)))
