"""A transformer that `train` quantised gives, on tailcut's kernels, the bits of its own graph."""

import json
import platform
from types import SimpleNamespace

import numpy as np
import onnx
import pytest
from onnx import numpy_helper
from PIL import Image

import processors
from bit_flips import flip
from clients import Triton
from tailcut.train import train
from tailcut.train.derived import network as networks
from tailcut.train.derived import transformer
from tailcut.train.derived.learning import learn
from tailcut.train.derived.network import Cannot
from tailcut.train.derived.transformer.lesson import adapt
from tailcut.train.derived.views import View
from tailcut.train.graphs import Graph
from tailcut.train.held_out import Sample
from tailcut.train.images import Images
from tailcut.train.model import Model
from test_kernels import ON_KERNELS, Network, assert_answers_only_after_noticing, run_directly
from test_known_answers import server_on

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernels are for x86")

PATCH = 5


def encoder(net, width=128, head=64, hidden=512, ending="first", activation="Relu", layers=2):
    def linear(x, inputs, outputs):
        product = net.add("MatMul", x, net.weights(outputs, inputs).T.copy())
        return net.add("Add", product, net.weights(1, outputs)[0])

    def norm(x):
        scale, shift = net.weights(2, width)
        return net.add("LayerNormalization", x, 1 + scale, shift)

    def heads(x, order):
        return net.add("Transpose", net.add("Reshape", x, [0, 0, -1, head]), perm=order)

    patches = net.add("Conv", "image", net.weights(width, 3, PATCH, PATCH), strides=[PATCH] * 2)
    x = net.add("Transpose", net.add("Reshape", patches, [0, width, -1]), perm=[0, 2, 1])
    places = net.weights(1 + (net.shape[1] // PATCH) * (net.shape[2] // PATCH), width)
    x = net.add("Add", net.add("Pad", x, [0, 1, 0, 0, 0, 0]), places)
    x = norm(x) if ending == "as CLIP" else x
    for _ in range(layers):
        y, orders = norm(x), ([0, 2, 1, 3], [0, 2, 3, 1], [0, 2, 1, 3])
        query, key, value = (heads(linear(y, width, width), order) for order in orders)
        shares = net.add("Softmax", net.add("Div", net.add("MatMul", query, key), np.float32(16)))
        y = net.add("Transpose", net.add("MatMul", shares, value), perm=[0, 2, 1, 3])
        x = net.add("Add", x, linear(net.add("Reshape", y, [0, 0, width]), width, width))
        y = net.add(activation, linear(norm(x), width, hidden))
        x = net.add("Add", x, linear(y, hidden, width))
    x = {
        "first": lambda: net.add("Gather", norm(x), 0, axis=1),
        "second": lambda: net.add("Gather", x, 1, axis=1),
        "as CLIP": lambda: norm(net.add("Gather", x, 0, axis=1)),
        "mean": lambda: net.add("ReduceMean", norm(x), axes=[1]),
        "tiled": lambda: net.add("ReduceMax", net.add("Tile", x, [1, 2, 1]), axes=[1]),
    }[ending]()
    net.channels[x] = width
    return x


def quantise(folder, size=(20, 15), **options):
    """The paths of a model and of its quantised form, and images that took no part in that."""
    net = Network(*size)
    original = net.save(folder / "original.onnx", encoder(net, **options))
    seen, images = np.split(np.float32(net.random.normal(0, 1, [21, *net.shape])), [16])
    onnx.save(transformer.in_int8(onnx.load(original), seen).model(), folder / "net.onnx")
    images[1], images[2] = 0, 30 * images[2]
    return original, folder / "net.onnx", images


def scores_of(nodes, images):
    with Triton(nodes.frontend(), "http") as client:
        return client.infer(images, model="net").scores


SHAPES = {
    "13 tokens": {},
    "64 tokens, all read": {"size": (35, 45), "ending": "mean"},
    "65 tokens, heads of 32": {"size": (40, 40), "head": 32, "ending": "second"},
    "heads of 72, odd sides": {"size": (33, 28), "width": 576, "head": 72, "hidden": 1076},
    "heads of 80, as CLIP": {"width": 320, "head": 80, "ending": "as CLIP"},
    "two groups, a head that may hang": {"width": 1152, "head": 128, "ending": "tiled"},
}


@pytest.mark.parametrize("processor", ["", processors.AVX2], ids=["here", "AVX2"])
@pytest.mark.parametrize("shape", SHAPES)
def test_the_kernels_give_the_bits_of_the_quantised_graph(nodes, shape, processor):
    original, path, images = quantise(nodes.folder, **SHAPES[shape])
    nodes.run("deploy", path)
    (server := server_on(nodes, processor)).ready()
    assert ON_KERNELS in server.log.read_text()
    scores = scores_of(nodes, images)
    assert np.array_equal(scores, run_directly(path, images))
    floats = run_directly(original, images[3:])
    assert np.linalg.norm(scores[3:] - floats) < 0.04 * np.linalg.norm(floats)


def test_several_threads_for_one_inference_give_the_same_bits(nodes):
    _, path, images = quantise(nodes.folder, (60, 60), width=256, hidden=1024)
    nodes.run("deploy", path)
    (server := nodes.server("--inference-threads=3", lanes=1)).ready()
    assert ON_KERNELS in server.log.read_text()
    assert np.array_equal(scores_of(nodes, images), run_directly(path, images))


@pytest.mark.parametrize("ending", ["first", "as CLIP", "mean"])
def test_the_head_has_no_operator_whose_last_bit_depends_on_the_processor(tmp_path, ending):
    graph = onnx.load(quantise(tmp_path, ending=ending)[1]).graph
    assert not {"Gemm", "LayerNormalization", "ReduceMean"} & {x.op_type for x in graph.node}


def trained(folder, serve="int8", weights="none", **options):
    net = Network(60, 60)
    model = net.save(folder / "net.onnx", encoder(net, **options))
    # One more layer gives each of the photos' three colours a class.
    colours = (15 + 220 * np.eye(3, dtype=np.float32) - 128) / 64
    scores = run_directly(model, np.tile(colours[..., None, None], (60, 60)))
    graph = Graph(onnx.load(model))
    classes = graph.add("MatMul", "scores", 8 * np.linalg.pinv(scores)), "scores", ["N", 3]
    onnx.save(graph.finish(("image", ["N", *net.shape]), classes, onnx.TensorProto.FLOAT), model)
    (photos := folder / "photos").mkdir()
    for number in range(120):
        pixels = net.random.integers(30, size=(60, 60, 3)) + 220 * np.eye(3)[number % 3]
        Image.fromarray(np.uint8(pixels)).save(photos / f"{number}.png")
    settings = {
        "mean": 128,
        "std": 64,
        "form": "logits",
        "weights": weights,
        "steps": 0,
        "threads": 2,
    }
    report = train(model, photos, folder / "bundle", serve=serve, **settings)
    return str(report), folder / "bundle"


def test_train_times_a_transformer_on_the_kernels_that_serve_it(nodes):
    said, bundle = trained(nodes.folder)
    original = json.loads((bundle / "manifest.json").read_text())["measured"]["original"]
    # The runtime takes longer for this form than for floats.
    assert original["agreement"] > 0.9 and original["time"] < 0.8 and "static" not in said
    nodes.run("deploy", bundle)
    (server := nodes.server(lanes=1)).ready()
    assert ON_KERNELS in server.log.read_text()
    images = np.float32(np.random.default_rng(0).normal(0, 1, [2, 3, 60, 60]))
    assert np.array_equal(scores_of(nodes, images), run_directly(bundle / "model.onnx", images))


@pytest.mark.parametrize("processor", ["", processors.AVX2], ids=["here", "AVX2"])
def test_a_parity_model_that_merges_tokens_runs_on_the_kernels_too(nodes, with_parity, processor):
    assert "with merged tokens" in (with_parity / "manifest.json").read_text()
    nodes.run("deploy", with_parity)
    (server := server_on(nodes, processor)).ready()
    # A server says so only after each size has given the runtime's bits.
    assert "its parity model runs on tailcut's kernels" in server.log.read_text()


@pytest.fixture(scope="module")
def with_parity(tmp_path_factory):
    return trained(tmp_path_factory.mktemp("parity"), weights="own", layers=4)[1]


def test_a_parity_model_that_merges_tokens_learns_the_models_scores(tmp_path):
    original, _, _ = quantise(tmp_path, (40, 40), layers=4)
    model = Model(original, mean=128, std=64, form="logits", resize="squeeze")
    for index, blobs in enumerate(np.random.default_rng(0).integers(256, size=(80, 3, 3, 3))):
        Image.fromarray(np.uint8(blobs)).save(tmp_path / f"{index}.png")
    images = Images(tmp_path, model.image_shape)
    held_out = Sample(model, images, np.arange(20), threads=1, seconds=60)
    job = SimpleNamespace(images=images, held_out=held_out, out=tmp_path, settings={})
    vars(job).update(training=np.arange(20, 80), seed=0, steps=60, threads=2)
    quantised = transformer.in_int8(onnx.load(original), model.tensor(held_out.pixels))
    network, view = quantised.network(model), View((25, 25), (0, 0), (40, 40))
    lesson, (photos, _) = adapt(job, quantised, model, network, [view]), images.read(job.training)
    learned, _ = learn(job, lesson, "tuning", seconds=1e9)

    tiles, exact = view(photos), model.run(photos)
    before, after = (networks.run(x, tiles) for x in (network, learned))
    assert lesson.loss({}, tiles, before) < lesson.loss({}, tiles, exact) / 10
    assert (after - exact).var(1).mean() < 0.7 * (before - exact).var(1).mean()
    # The kernels know the graph by its nodes.
    assert [x.op_type for x in learned.graph.node] == [x.op_type for x in network.graph.node]


def test_train_says_why_a_transformer_gets_static_int8(tmp_path):
    said, _ = trained(tmp_path, head=8)
    assert "it has static int8" in said and "its heads have 8 channels" in said


def test_static_int8_can_be_asked_for(tmp_path):
    said, bundle = trained(tmp_path, serve="static-int8")
    assert b"tailcut/encoder" not in (bundle / "model.onnx").read_bytes() and "note" not in said


def test_a_graph_that_was_edited_where_no_probe_shows_it_is_left_to_the_runtime(nodes):
    _, path, images = quantise(nodes.folder)
    model = onnx.load(path)
    # No probe reaches the limit on pixels.
    for constant in model.graph.initializer:
        if constant.raw_data == np.float32(2047).tobytes():
            constant.raw_data = np.float32(2000).tobytes()
    onnx.save(model, path)
    nodes.run("deploy", path, "--mean=128", "--std=128")
    (server := nodes.server(lanes=1)).ready()
    assert ON_KERNELS not in server.log.read_text()
    images = images.clip(-1, 1)
    assert np.array_equal(scores_of(nodes, images), run_directly(path, images))


def test_a_layer_whose_activation_the_kernels_lack_is_not_quantised_for_them(tmp_path):
    with pytest.raises(Cannot, match="a layer cannot be read"):
        quantise(tmp_path, activation="Tanh")


def test_no_answer_leaves_a_transformer_with_a_flipped_bit(nodes):
    _, path, images = quantise(nodes.folder)
    nodes.run("deploy", path)
    (server := nodes.server(lanes=1)).ready()
    assert ON_KERNELS in server.log.read_text()
    [bias] = (x for x in onnx.load(path).graph.initializer if x.name.endswith("2/project.bias"))
    assert flip(server.process.pid, numpy_helper.to_array(bias)[-1].tobytes(), bit=0)
    assert_answers_only_after_noticing(server, nodes.frontend(), path, images)
