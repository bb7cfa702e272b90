"""Parity models made of the user's own weights, for graphs that resist it in every usual way."""

import hashlib
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import onnx
import pytest
import torch
import torch.nn.functional as F
from onnxruntime.quantization import QuantType, quantize_dynamic, quantize_static
from PIL import Image
from torch import nn

import variants
from backends import Triton
from backends.stand_in import StandIn
from clients import json_request, request
from fleets import TAILCUT, wait_until
from tailcut.train import Unusable, train
from tailcut.train.cost import Stopwatch
from tailcut.train.derived import Derived, amplifying, clipping, quantising, splitting
from tailcut.train.derived import network as networks
from tailcut.train.derived import served as serving
from tailcut.train.derived.fidelity import Agreement, interval
from tailcut.train.derived.interpreter import Interpreter
from tailcut.train.derived.learning import learn
from tailcut.train.derived.lessons import imitate
from tailcut.train.derived.resizing import resizable
from tailcut.train.derived.stem import with_stem
from tailcut.train.held_out import Sample
from tailcut.train.images import Images
from tailcut.train.model import Model, open_session
from tailcut.train.scratch.networks import to_onnx
from variants import ending_in, node

SIDE = 80
SCALING = {"mean": 127.5, "std": 127.5, "resize": "squeeze"}


class Mobile(nn.Module):
    """Names the strongest colour. Its padding is TensorFlow's, and its pooling a fixed window."""

    def __init__(self, finish=lambda scores: scores):
        super().__init__()
        self.finish, self.head = finish, nn.Linear(12, 3)
        self.stem, self.depthwise = nn.Conv2d(3, 12, 3, 2), nn.Conv2d(12, 12, 5, 2, 2, groups=12)
        with torch.no_grad():
            self.stem.weight[:] = torch.eye(3).repeat(4, 1)[..., None, None] / 9
            self.depthwise.weight[:] = 1 / 25
            self.head.weight[:] = 20 * torch.eye(3).repeat(1, 4)
            for layer in (self.stem, self.depthwise, self.head):
                layer.bias.zero_()

    def pool(self, x):
        return F.avg_pool2d(x, SIDE // 4).flatten(1)

    def forward(self, x):
        x = F.relu6(self.depthwise(F.relu(self.stem(F.pad(x, (0, 1, 0, 1))))))
        return self.finish(self.head(self.pool(x)))


class Dense(Mobile):
    """Has a weight for each position, and takes one image at a time."""

    def pool(self, x):
        weights = torch.eye(12).repeat_interleave((SIDE // 4) ** 2, 0) / (SIDE // 4) ** 2
        return x.reshape(1, len(weights)) @ weights


class Rigid(Mobile):
    def pool(self, x):
        return (x * torch.linspace(0.5, 1.5, SIDE // 4)).mean((2, 3))


class Uneven(nn.Module):
    """Has a residual block and four strides. Its channels differ in size a hundredfold."""

    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.down = nn.ModuleList(nn.Conv2d(n, 16, 3, 2, 1) for n in (3, 16, 16, 16, 16))
        self.inner, self.head = nn.Conv2d(16, 16, 3, 1, 1, groups=16), nn.Linear(16, 3)
        with torch.no_grad():
            for layer in self.down:
                layer.weight *= 3
            sizes = torch.logspace(-2, 0, 16)
            self.down[0].weight *= sizes[:, None, None, None]
            self.down[0].bias *= sizes
            self.down[1].weight /= sizes[:, None, None]

    def forward(self, x):
        x = self.down[1](self.down[0](x).relu())
        x = x + self.inner(x.relu())
        for layer in self.down[2:]:
            x = layer(x).relu()
        return self.head(x.mean((2, 3)))


class Attention(nn.Module):
    """Its counts of tokens are written down as numbers."""

    def __init__(self):
        super().__init__()
        self.patches, self.mix = nn.Conv2d(3, 16, 8, 8), nn.Linear(16, 48)
        self.token, self.places = (nn.Parameter(torch.randn(1, n, 16) / 20) for n in (1, 101))
        self.norm, self.head = nn.LayerNorm(16), nn.Linear(16, 3)

    def forward(self, x):
        x = self.patches(x).reshape(-1, 16, 100).transpose(1, 2)
        x = torch.cat([self.token.expand(x.shape[0], -1, -1), x], 1) + self.places
        q, k, v = self.mix(self.norm(x)).reshape(-1, 101, 3, 2, 8).permute(2, 0, 3, 1, 4)
        mixed = ((q @ k.transpose(2, 3)).softmax(-1) @ v).transpose(1, 2).reshape(-1, 101, 16)
        return self.head(F.gelu(x + mixed)[:, 0])


def export(folder: Path, network: nn.Module, dtype=np.float32) -> Path:
    path = folder / "model.onnx"
    path.write_bytes(to_onnx(network, {"x": np.zeros((1, 3, SIDE, SIDE), dtype)}, "logits"))
    if onnx.load(path).graph.node[-1].op_type != "Sigmoid":
        (folder / "config.json").write_text('{"problem_type": "single_label_classification"}')
    return path


def paint(folder: Path, top: int, left: int) -> Path:
    """Dark photos, each with one coloured square."""
    random = np.random.default_rng(0)
    for index in range(120):
        pixels = random.integers(120, size=(SIDE, SIDE, 3), dtype=np.uint8)
        pixels[top : top + 16, left : left + 16, index % 3] = random.integers(170, 256)
        Image.fromarray(pixels).save(folder / f"{index}.png")
    return folder


@pytest.fixture(scope="module")
def photos(tmp_path_factory) -> Path:
    return paint(tmp_path_factory.mktemp("photos"), 32, 32)


@pytest.fixture(autouse=True)
def steady_clock(monkeypatch):
    """Time follows pixels, and int8 halves it, however busy this machine is."""

    def ratios(stopwatch, runs, seconds):
        stopwatch.model_seconds = 0.001
        return [
            pixels.size / (3 * SIDE**2) / (1 + (b"QuantizeLinear" in session._model_bytes))
            for session, feed in runs
            for pixels in feed.values()
        ]

    monkeypatch.setattr(Stopwatch, "ratios", ratios)


def build(model: Path, photos: Path, **settings):
    settings = SCALING | {"weights": "own", "steps": 0, "threads": 2} | settings
    return train(model, photos, model.parent / "bundle", **settings)


def each(function, items) -> list:
    return list(map(function, items))


def in_int8(network: onnx.ModelProto, pixels: np.ndarray) -> onnx.ModelProto:
    operators = quantising.recipes(network)[0]
    return quantising.quantised(network, operators, pixels, 2)


def evaluate(bundle: Path, data: Path) -> dict:
    command = [TAILCUT, "eval", bundle, "--data", data, "--json", "--threads", "1"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


@pytest.mark.parametrize("kind", [Mobile, Dense, Attention])
def test_a_freed_graph_takes_other_sizes_and_pytorch_runs_it_alike(tmp_path, kind):
    torch.manual_seed(0)
    model = Model(export(tmp_path, kind()), form="logits", **SCALING)
    pixels = np.random.default_rng(0).integers(256, size=(1, 3, SIDE, SIDE), dtype=np.uint8)
    network = resizable(networks.from_model(model), pixels[0])
    assert np.allclose(networks.run(network, pixels), model.run(pixels), atol=1e-4)
    for side in (SIDE, 56, 49):
        tile = np.ascontiguousarray(pixels[..., :side, :side])
        logits = Interpreter(network)(torch.from_numpy(tile), {})["logits"]
        assert np.allclose(logits, networks.run(network, tile), atol=1e-3)


@pytest.mark.parametrize("kind, gain", [(Uneven, 10), (Attention, 1)])
def test_our_int8_is_closer_than_the_runtimes_own(tmp_path, photos, monkeypatch, kind, gain):
    torch.manual_seed(0)
    scaling = {"mean": [123.7, 116.3, 103.5], "std": [58.4, 57.1, 57.4]}
    model = Model(export(tmp_path, kind()), form="logits", resize="squeeze", **scaling)
    pixels, _ = Images(photos, model.image_shape).read(np.arange(120))

    def error() -> float:
        network = in_int8(networks.from_model(model), pixels[:80])
        return np.square(networks.run(network, pixels[80:]) - model.run(pixels[80:])).mean()

    ours = error()
    monkeypatch.setattr(quantising, "equalised", lambda network, *_: network)
    monkeypatch.setattr(quantising, "round_again", lambda *_: None)
    assert gain * ours < error()


class Quiet(nn.Module):
    """Half of its channels stay near `level`, and the next layer makes up for that."""

    def __init__(self, activation, level):
        super().__init__()
        torch.manual_seed(0)
        self.activation, self.head = activation, nn.Linear(48, 3)
        self.stem, self.depthwise = nn.Conv2d(3, 48, 3, 4), nn.Conv2d(48, 48, 3, 2, groups=48)
        with torch.no_grad():
            self.stem.weight *= torch.tensor([0.2, 20]).repeat(24)[:, None, None, None]
            self.stem.bias[::2] = level
            self.depthwise.weight[::2] *= 300
            resting = activation(torch.tensor(level)) * self.depthwise.weight.sum((1, 2, 3))
            self.depthwise.bias[::2] = -resting[::2]

    def forward(self, x):
        return self.head(self.depthwise(self.activation(self.stem(x))).tanh().mean((2, 3)))


@pytest.mark.parametrize(
    "activation, level, step",
    [(F.hardswish, 0.0, "amplified"), (F.silu, -2.5, "split"), (F.hardswish, 0.0, "narrow_ranges")],
)
def test_each_step_lessens_the_error_of_quiet_channels(
    tmp_path, photos, monkeypatch, activation, level, step
):
    model = Model(export(tmp_path, Quiet(activation, level)), form="logits", **SCALING)
    pixels, _ = Images(photos, model.image_shape).read(np.arange(120))

    def error() -> float:
        network = in_int8(networks.from_model(model), pixels[:80])
        return (networks.run(network, pixels[80:]) - model.run(pixels[80:])).var(0).mean()

    with monkeypatch.context() as without:
        for module, name in (
            (amplifying, "amplified"),
            (splitting, "split"),
            (clipping, "narrow_ranges"),
        ):
            (without if name == step else monkeypatch).setattr(
                module, name, lambda first, *_: first
            )
        before = error()
    assert error() < before / 2


def test_a_stem_learns_to_stand_in_for_the_first_layers(tmp_path):
    for index, blobs in enumerate(np.random.default_rng(0).integers(256, size=(120, 6, 6, 3))):
        Image.fromarray(np.uint8(blobs)).save(tmp_path / f"{index}.png")
    model = Model(export(tmp_path, Uneven()), form="logits", **SCALING)
    images = Images(tmp_path, model.image_shape)
    held_out = Sample(model, images, np.arange(20), threads=2, seconds=60)
    job = SimpleNamespace(model=model, images=images, held_out=held_out, out=tmp_path, settings={})
    vars(job).update(training=np.arange(20, 120), seed=0, steps=150, threads=2, map=each)
    network = networks.from_model(model)
    stem = with_stem(network, held_out.pixels)
    learned, steps = learn(job, imitate(job, stem, network), "stem", seconds=1e9)

    wanted, before, after = (
        networks.run(networks.up_to(x, stem.probe), held_out.pixels)
        for x in (network, stem.network, learned)
    )
    assert steps == 150 and np.square(after - wanted).mean() < np.square(before - wanted).mean() / 2
    assert networks.run(learned, held_out.pixels[..., :50, :50]).shape == (20, 3)


@pytest.mark.parametrize("side", [SIDE, 50])
def test_a_stem_in_int8_reads_the_pixels_own_bytes(tmp_path, photos, monkeypatch, side):
    monkeypatch.setattr(quantising, "NARROW", 0)
    model = Model(export(tmp_path, Uneven()), form="logits", **SCALING)
    pixels, _ = Images(photos, model.image_shape).read(np.arange(40))
    stem = with_stem(networks.from_model(model), pixels)
    quantised = in_int8(stem.network, [*pixels, *pixels[..., :50, :50]])
    assert "Cast" not in {node.op_type for node in quantised.graph.node}
    found, wanted = (networks.run(x, pixels[..., :side, :side]) for x in (quantised, stem.network))
    assert np.allclose(found, wanted, 0, 0.03 * np.ptp(wanted))


def test_a_network_that_has_learned_is_quantised_on_every_size_that_it_offers(
    tmp_path, photos, monkeypatch
):
    def quantised(network, operators, tiles, threads, quantised=quantising.quantised):
        shown.append({tile.shape[-1] for tile in tiles})
        return quantised(network, operators, tiles, threads)

    def learned(self, seconds, learned=Derived.learned):
        candidates.append(learned(self, seconds))
        return candidates[-1]

    shown, candidates = [], []
    monkeypatch.setattr(quantising, "quantised", quantised)
    monkeypatch.setattr(Derived, "learned", learned)
    build(export(tmp_path, Mobile()), photos, serve="int8", steps=2)
    offered = {size.geometry["tile"][1] for size in candidates[0].sizes if not size.is_last_resort}
    assert len(offered) > 1 and offered == shown[-1]


@pytest.mark.parametrize("network", [Mobile(), Mobile(lambda scores: scores.softmax(1))])
def test_a_model_served_in_int8_takes_the_place_of_the_original(photos, tmp_path, network):
    original = Model(export(tmp_path, network), **SCALING)
    report = build(original.path, photos, serve="int8")
    served = Model(report.bundle / "model.onnx", **SCALING)
    assert b"QuantizeLinear" in served.bytes and served.form.name == original.form.name
    manifest = json.loads((report.bundle / "manifest.json").read_text())
    assert manifest["output"] == original.outputs.spec(None)["output"]
    assert (served.input_name, served.output_name) == (original.input_name, original.output_name)
    pixels, _ = Images(photos, original.image_shape).read(np.arange(120))
    found, expected = (x.form.probabilities(x.run(pixels)) for x in (served, original))
    assert np.allclose(found, expected, atol=0.03)
    assert "takes 0.50 of the original's time" in str(report) and "badly" not in str(report)
    with pytest.raises(Unusable, match="quantised already"):
        build(report.bundle / "model.onnx", photos, serve="int8", weights="none")


def test_a_model_is_quantised_without_a_search_for_parity(photos, tmp_path):
    original = Model(export(tmp_path, Mobile()), **SCALING)
    labels = [f"class {number}" for number in range(original.classes)]
    report = build(original.path, photos, serve="int8", weights="none", labels=labels)
    manifest = json.loads((report.bundle / "manifest.json").read_text())
    assert list(manifest["files"]) == ["model.onnx"] and manifest["output"]["labels"] == labels
    assert b"QuantizeLinear" in (report.bundle / "model.onnx").read_bytes()
    assert manifest["measured"]["original"]["agreement"] > 0.9


def test_int8_is_measured_on_photos_that_had_no_part_in_it(photos, tmp_path, monkeypatch):
    used, measured = [], []
    candidates, measure = serving._candidates, Agreement.__init__
    monkeypatch.setattr(serving, "_candidates", lambda *x: used.append(x[1]) or candidates(*x))
    monkeypatch.setattr(Agreement, "__init__", lambda *x: measured.append(x[1]) or measure(*x))
    original = Model(export(tmp_path, Rigid(lambda x: (30 * x).sin())), form="logits", **SCALING)
    report = build(original.path, photos, serve="int8", form="logits", k=2)

    *chosen_on, last = (sample.pixels for sample in measured)
    seen = {x.tobytes() for x in np.concatenate(used + chosen_on)}
    assert seen.isdisjoint(x.tobytes() for x in last)
    served = Model(report.bundle / "model.onnx", form="logits", **SCALING)
    share = (served.run(last).argmax(1) == original.run(last).argmax(1)).mean()
    stated = json.loads((report.bundle / "manifest.json").read_text())["measured"]["original"]
    assert (stated["agreement"], stated["images"]) == (round(share, 4), len(last))
    low, high = interval(share, len(last))
    assert f"{share:.1%} of {len(last)} images" in str(report)
    assert f"({low:.1%} to {high:.1%}, with 95% confidence)" in str(report)


def test_the_interval_of_a_lucky_sample_holds_the_true_agreement():
    assert interval(149 / 150, 150) == pytest.approx((0.9632, 0.9988), abs=1e-4)
    assert interval(1, 20) == pytest.approx((0.8389, 1), abs=1e-4)


def test_an_embedding_is_served_in_int8(photos, tmp_path):
    ending = [node("Neg", ["raw"], ["vector"]), node("Abs", ["raw"], ["other"])]
    path = ending_in(tmp_path / "two.onnx", ending, ["other", "vector"], export(tmp_path, Mobile()))
    with pytest.raises(Unusable, match="`--output NAME --form embedding`"):
        build(path, photos, serve="int8", form="embedding")
    report = build(path, photos, serve="int8", form="embedding", output="vector")

    served = report.bundle / "model.onnx"
    assert b"QuantizeLinear" in served.read_bytes()
    batch = np.float32(Images(photos, (3, SIDE, SIDE)).read(np.arange(1))[0]) / 127.5 - 1
    found, expected = (variants.run(x, batch)["vector"] for x in (served, path))
    assert np.allclose(found, expected, 0, 0.03 * np.abs(expected).max())
    manifest = json.loads((report.bundle / "manifest.json").read_text())
    assert [output["name"] for output in manifest["other_outputs"]] == ["vector"]
    assert f"is {manifest['measured']['original']['cosine']:.4f} on average" in str(report)


def test_flags_that_an_embedding_has_no_use_for_are_pointed_out(photos, tmp_path, capfd):
    path = export(tmp_path, Mobile())
    for flags in [{"labels": ["a", "b", "c"]}, {"threshold": 0.3}]:
        with pytest.raises(Unusable, match="are for class scores"):
            build(path, photos, form="embedding", **flags)
    build(path, photos, form="embedding", k=2)
    assert "`--k` does nothing" in capfd.readouterr().err


@pytest.mark.parametrize("serve", ["original", "int8"])
def test_a_model_that_quantises_badly_is_pointed_out(photos, tmp_path, serve):
    # Its answers hang on digits that int8 does not have.
    model = export(tmp_path, Rigid(lambda scores: 4 * (3000 * scores).sin()))
    report = build(model, photos, serve=serve, form="logits", k=2, parity_cost=1.1)
    assert "the model quantises badly" in str(report)


def test_looping_over_members_while_maps_are_large_changes_no_score(tmp_path, monkeypatch):
    monkeypatch.setattr(networks, "CACHED_VALUES", 12 * (SIDE // 4) ** 2)
    pixels = np.random.default_rng(0).integers(256, size=(4, 3, SIDE, SIDE), dtype=np.uint8)
    network = networks.from_model(Model(export(tmp_path, Mobile()), **SCALING))
    network = resizable(network, pixels[0])
    network = in_int8(network, pixels)
    looping = networks.large_maps_one_by_one(network, pixels[0])
    operators = {node.op_type for node in looping.graph.node}
    assert {"Scan", "Gemm"} <= operators and "Conv" not in operators
    tiles = {"pixels": np.ascontiguousarray(pixels[..., :56, :56])}
    before, after = (
        open_session(x.SerializeToString()).run(None, tiles) for x in (network, looping)
    )
    assert np.array_equal(before, after)


@pytest.fixture(params=[{}, {"serve": "int8", "steps": 2}], ids=["original", "int8"])
def looping_bundle(request, photos, tmp_path, monkeypatch) -> Path:
    """Its parity model loops over the members."""
    monkeypatch.setattr(networks, "CACHED_VALUES", 12 * (SIDE // 4) ** 2)
    network = Mobile()
    network.depthwise = nn.Sequential(
        network.depthwise, nn.ReLU(), nn.Conv2d(12, 12, 1, bias=False)
    )
    nn.init.dirac_(network.depthwise[2].weight)
    network.register_forward_pre_hook(lambda _, pixels: pixels[0].float() / 128 - 1)
    model = export(tmp_path, network, np.uint8)
    bundle = build(model, photos, mean=None, std=None, **request.param).bundle
    assert b"Scan" in (bundle / "parity.onnx").read_bytes()
    return bundle


def test_a_backend_may_batch_both_models(nodes, looping_bundle):
    nodes.run("deploy", looping_bundle)
    server = nodes.server(*nodes.enter_context(StandIn(looping_bundle)).flags)
    server.ready()
    assert "one request at a time" not in server.log.read_text()


def test_triton_batches_parity_queries_and_keeps_their_rows_apart(nodes, looping_bundle, photos):
    bundle, servers, config = looping_bundle, 5, nodes.folder / "config.json"
    batching = {"max_queue_delay_microseconds": 300_000}
    config.write_text(json.dumps({"max_batch_size": 16, "dynamic_batching": batching}))
    triton = nodes.enter_context(Triton(nodes.folder / "triton"))
    triton.start()
    nodes.run("deploy", bundle)
    for _ in range(servers):
        flags = f"--backend={triton.url}", "--backend-upload", f"--backend-config={config}"
        nodes.server(*flags).ready()
    digest = hashlib.sha256((bundle / "manifest.json").read_bytes()).hexdigest()
    parity = f"/v2/models/model-{digest[:16]}-parity"

    def largest_batch() -> int:
        [statistics] = triton.call(f"{parity}/stats")["model_stats"]
        return max(batch["batch_size"] for batch in statistics["batch_stats"])

    def ask_the_fleet() -> int:
        request(fleet, "/v2/models/model/infer", json_request(pixels, name="x"))
        return largest_batch()

    def ask_triton(group: np.ndarray) -> list[float]:
        tensor = {"name": "parity", "datatype": "UINT8", "shape": group.shape}
        answer = triton.call(f"{parity}/infer", {"inputs": [tensor | {"data": group.tolist()}]})
        return answer["outputs"][0]["data"]

    # No batch could be larger than the fleet if each server sent one parity query at a time.
    pixels, _ = Images(photos, (3, SIDE, SIDE)).read(np.arange(64))
    fleet = nodes.frontend(policy="coded")
    wait_until(lambda: ask_the_fleet() > servers, "a batch of parity queries")

    groups = pixels[..., 12:68, 12:68].reshape(16, 1, 4, 3, 56, 56)
    alone = open_session((bundle / "parity.onnx").read_bytes())
    with ThreadPoolExecutor(len(groups)) as pool:
        for group, found in zip(groups, pool.map(ask_triton, groups), strict=True):
            assert np.allclose(found, alone.run(None, {"parity": group})[0], atol=1e-5)


def test_gradients_pass_through_a_fixed_depthwise_layer_as_through_any(tmp_path):
    network = networks.from_model(Model(export(tmp_path, Mobile()), **SCALING))
    pixels = torch.randint(256, (2, 3, SIDE, SIDE), dtype=torch.uint8)
    interpreter = Interpreter(network)

    def gradient(*names: str) -> torch.Tensor:
        changed = {name: interpreter.constants[name].clone().requires_grad_() for name in names}
        loss = interpreter(pixels, changed)["logits"].square().sum()
        return torch.autograd.grad(loss, changed["stem.weight"])[0]

    assert torch.allclose(
        gradient("stem.weight"), gradient("stem.weight", "depthwise.weight"), 1e-3
    )


@pytest.mark.parametrize(
    "network, settings",
    [
        (Mobile(), {}),
        (Mobile(), {"serve": "int8", "steps": 4}),
        (Mobile(lambda scores: scores.softmax(1)), {"code": "slots", "k": 3}),
        (Mobile(lambda scores: (scores - 0.3).sigmoid()), {"k": 2}),
        (Dense(), {"quantise": False, "steps": 2}),
    ],
)
def test_each_size_rebuilds_in_rust_as_the_manifest_says(photos, tmp_path, network, settings):
    report = build(export(tmp_path, network), photos, **settings)
    assert not any("could not" in note for note in report.notes), report.notes
    assert len(list(report.bundle.iterdir())) == 4 and report.parity_cost <= 1.2
    if settings.get("quantise") is False:
        assert b"Quantize" not in (report.bundle / "parity.onnx").read_bytes()

    summary = evaluate(report.bundle, photos)
    assert summary["agreement"] > 0.9 and summary["agreement_alone"] > 0.9
    for stated, found in zip(report.sizes, summary["sizes"], strict=True):
        assert found["agreement"] == pytest.approx(stated["agreement"], abs=0.2)


def test_a_tile_that_is_slow_alone_may_still_fit_a_full_group(photos, tmp_path, monkeypatch):
    by_pixels = Stopwatch.ratios

    def with_a_fixed_cost(stopwatch, runs, seconds):
        return [0.45 + 0.7 * time for time in by_pixels(stopwatch, runs, seconds)]

    monkeypatch.setattr(Stopwatch, "ratios", with_a_fixed_cost)
    report = build(export(tmp_path, Mobile()), photos, quantise=False)
    assert report.sizes[0]["tile"][0] >= 32 and report.parity_cost <= 1.2


def test_the_window_follows_subjects_that_are_off_centre(tmp_path):
    report = build(export(tmp_path, Mobile()), paint(tmp_path, 60, 2), quantise=False)
    top, left, height, _ = report.sizes[0]["window"]
    assert report.agreement > 0.9 and top + height >= 68 and left <= 10


def moderated(folder: Path, marks: int) -> tuple[Path, Path]:
    """A model that flags a red mark anywhere, and photos of which a few have one at an edge."""

    class Moderator(nn.Module):
        def __init__(self):
            super().__init__()
            self.reds = nn.Conv2d(3, 4, 2, 2, bias=False)
            self.reds.weight.data[:] = torch.tensor([1, -0.5, -0.5])[:, None, None] / 4

        def forward(self, x):
            flag = 8 * self.reds(x).relu().amax((1, 2, 3))[:, None] - 8
            return torch.cat([-flag, flag], 1)

    (folder / "photos").mkdir()
    random = np.random.default_rng(0)
    for index in range(600):
        pixels = random.integers(120, size=(SIDE, SIDE, 3), dtype=np.uint8)
        if index < marks:
            pixels[index % 2 * (SIDE - 4) :, 4 * index :][:4, :4] = 255, 0, 0
        Image.fromarray(pixels).save(folder / f"photos/{index}.png")
    return export(folder, Moderator()), folder / "photos"


def test_every_size_keeps_a_rare_class(tmp_path):
    model, photos = moderated(tmp_path, marks=12)
    summary = evaluate(build(model, photos, form="logits").bundle, photos)
    assert min(size["agreement_balanced"] for size in summary["sizes"]) >= 0.9


@pytest.mark.parametrize("marks", [0, 2])
def test_a_class_too_rare_to_check_means_no_reconstructions(tmp_path, marks):
    model, photos = moderated(tmp_path, marks)
    report = build(model, photos, form="logits")
    assert not (report.bundle / "parity.onnx").exists()
    command = [TAILCUT, "eval", report.bundle, "--data", photos]
    for said in (str(report), subprocess.run(command, capture_output=True, text=True).stderr):
        assert f"would erase its rare answers: of {marks} other than `class 0`" in said


def test_a_model_that_takes_bgr_is_given_it_in_training_and_in_serving(photos, tmp_path):
    for index in range(120):
        (folder := tmp_path / "photos" / str(2 - index % 3)).mkdir(parents=True, exist_ok=True)
        (folder / f"{index}.png").symlink_to(photos / f"{index}.png")
    report = build(export(tmp_path, Mobile()), tmp_path / "photos", channels="bgr")
    summary = evaluate(report.bundle, tmp_path / "photos")
    assert report.base_top1 > 0.9 and summary["base_top1"] > 0.9 and summary["rebuilt_top1"] > 0.9


def test_a_graph_that_takes_one_size_is_quantised_whole(photos, tmp_path):
    report = build(export(tmp_path, Rigid()), photos)
    assert {tuple(size["tile"]) for size in report.sizes} == {(SIDE, SIDE)}
    assert "was not resized" in str(report) and "a smaller `--k` is quicker" in str(report)
    assert "int8" in report.method and evaluate(report.bundle, photos)["agreement"] > 0.9


def test_a_graph_that_we_cannot_train_is_left_as_it_is(photos, tmp_path):
    report = build(
        export(tmp_path, Mobile(torch.atan)), photos, steps=2, form="logits", quantise=False
    )
    assert "could not be fine-tuned" in str(report) and "Atan" in str(report)
    assert report.agreement > 0.9


def test_a_statically_quantised_model_is_fine_tuned_too(photos, tmp_path):
    model = export(tmp_path, Mobile())
    images = np.random.default_rng(0).uniform(-1, 1, (8, 1, 3, 1, 1)).astype(np.float32)
    feeds = ({"x": np.tile(image, (SIDE, SIDE))} for image in images)
    reader = SimpleNamespace(get_next=lambda: next(feeds, None))
    quantize_static(model, model, reader, per_channel=True, activation_type=QuantType.QUInt8)
    report = build(model, photos, steps=2, quantise=False)
    assert "quantised already" in str(report) and "could not" not in str(report)
    assert "int8" in report.method and report.agreement > 0.9


def test_no_member_affects_another_in_a_dynamically_quantised_model(photos, tmp_path):
    model = export(tmp_path, Mobile())
    quantize_dynamic(model, model, weight_type=QuantType.QUInt8)
    report = build(model, photos, code="slots")
    assert "quantised already" in str(report)

    session = open_session((report.bundle / "parity.onnx").read_bytes())
    tiles = np.random.default_rng(0).integers(160, size=(2, 4, 3, 32, 32), dtype=np.uint8)
    [before] = session.run(None, {"parity": tiles})
    tiles[0, 1:], tiles[1] = 255, 0
    assert (session.run(None, {"parity": tiles})[0][0, 0] == before[0, 0]).all()


def test_a_normalisation_that_leaves_the_model_unsure_is_pointed_out(photos, tmp_path):
    assert not build(export(tmp_path, Mobile()), photos, quantise=False).doubts
    (tmp_path / "wrong").mkdir()
    report = build(
        export(tmp_path / "wrong", Mobile()), photos, quantise=False, mean=[30, 127, 127], std=999
    )
    assert "clearly surer with `--mean" in str(report)


def test_without_pytorch_everything_but_training_is_done(photos, tmp_path):
    model, out = export(tmp_path, Mobile()), tmp_path / "bundle"
    script = "import sys; sys.modules['torch'] = None; import tailcut.train.__main__"
    flags = ["--model", model, "--data", photos, "--out", out, "--mean", "127", "--std", "128"]
    flags += ["--resize", "squeeze", "--threads", "2", "--no-quantise"]
    result = subprocess.run([sys.executable, "-c", script, *flags], capture_output=True, text=True)
    assert "since PyTorch is not installed" in result.stdout, result.stderr
    onnx.checker.check_model(out / "parity.onnx")
