"""A model in bf16 gives, on tailcut's kernel, the bits of its own graph."""

import json
import platform
from pathlib import Path

import numpy as np
import onnx
import pytest

import processors
from bit_flips import flip
from tailcut.train import Unusable
from tailcut.train.derived import bf16, served
from tailcut.train.model import Model
from test_kernels import ON_KERNELS, Network, assert_answers_only_after_noticing, run_directly
from test_known_answers import server_on
from test_train_derived import Mobile, build, export, photos  # noqa: F401
from test_transformer_kernels import encoder, scores_of, trained

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernels are for x86")


def in_bf16(folder: Path, size=(20, 15), **options):
    """The paths of a model, of its form in bf16 and of that one's imitation, and some images."""
    net = Network(*size)
    original = net.save(folder / "original.onnx", encoder(net, **options))
    model = Model(original, mean=128, std=64, form="logits", resize="squeeze")
    pixels = net.random.integers(256, size=[4, *net.shape], dtype=np.uint8)
    paths = folder / "net.onnx", folder / "imitation.onnx"
    networks = bf16.rounded(served._network(model, pixels), pixels[0])
    for path, network in zip(paths, networks, strict=True):
        path.write_bytes(served._in_place_of(model, network))
    return original, *paths, model.tensor(pixels)


SHAPES = {
    "13 rows": {},
    "301 rows, a layer that stays in floats": {
        "size": (100, 75),
        "width": 96,
        "head": 32,
        "hidden": 100,
    },
}


@pytest.mark.parametrize("processor", ["", processors.AVX2], ids=["here", "AVX2"])
@pytest.mark.parametrize("shape", SHAPES)
def test_the_kernel_gives_the_bits_of_the_standard_graph(nodes, shape, processor):
    original, path, imitation, images = in_bf16(nodes.folder, **SHAPES[shape])
    onnx.checker.check_model(path, full_check=True)
    (server := server_on(nodes, processor)).ready()
    nodes.run("deploy", path)
    server.wait_for_log(ON_KERNELS)
    scores = scores_of(nodes, images)
    # The rest of the graph is in floats, whose last bits depend on the processor.
    assert processor or np.array_equal(scores, run_directly(path, images))
    for other in (original, imitation):
        expected = run_directly(other, images)
        assert 0 < np.linalg.norm(scores - expected) < 0.02 * np.linalg.norm(expected)


def test_several_threads_for_one_inference_give_the_same_bits(nodes):
    _, path, _, images = in_bf16(nodes.folder, (60, 60))
    nodes.run("deploy", path)
    (server := nodes.server("--inference-threads=3", lanes=1)).ready()
    assert ON_KERNELS in server.log.read_text()
    assert np.array_equal(scores_of(nodes, images), run_directly(path, images))


def test_a_product_that_was_edited_where_no_probe_shows_it_is_left_to_the_runtime(nodes):
    _, path, _, images = in_bf16(nodes.folder)
    model = onnx.load(path)
    next(node for node in model.graph.node if node.op_type == "Shrink").attribute[0].f /= 2
    onnx.save(model, path)
    nodes.run("deploy", path)
    (server := nodes.server(lanes=1)).ready()
    assert ON_KERNELS not in server.log.read_text()
    assert np.array_equal(scores_of(nodes, images), run_directly(path, images))


def test_no_answer_leaves_a_model_with_a_flipped_bit_in_its_weights(nodes):
    _, path, _, images = in_bf16(nodes.folder)
    nodes.run("deploy", path)
    (server := nodes.server(lanes=1)).ready()
    assert ON_KERNELS in server.log.read_text()
    [weights] = (x for x in onnx.load(path).graph.initializer if x.name.endswith("/3/weights"))
    assert flip(server.process.pid, weights.raw_data[:32], bit=14)
    assert_answers_only_after_noticing(server, nodes.frontend(), path, images)


def test_train_serves_bf16_if_it_saves_time(nodes, monkeypatch):
    monkeypatch.setattr(served, "BF16_GAINS", np.inf)
    said, bundle = trained(nodes.folder, serve="bf16", weights="own")
    original = json.loads((bundle / "manifest.json").read_text())["measured"]["original"]
    assert original["agreement"] > 0.99 and "served in bf16" in said
    # Its threads all load the model at once.
    nodes.run("eval", bundle, "--data", nodes.folder / "photos", "--threads=8")
    nodes.run("deploy", bundle)
    (server := nodes.server(lanes=1)).ready()
    assert ON_KERNELS in server.log.read_text()
    images = np.float32(np.random.default_rng(0).normal(0, 1, [2, 3, 60, 60]))
    assert np.array_equal(scores_of(nodes, images), run_directly(bundle / "model.onnx", images))


def test_train_refuses_bf16_that_saves_no_time(tmp_path, monkeypatch):
    monkeypatch.setattr(served, "BF16_GAINS", 0)
    with pytest.raises(Unusable, match="of the time of floats here"):
        trained(tmp_path, serve="bf16")


def test_train_refuses_bf16_for_a_model_of_convolutions(tmp_path, photos):  # noqa: F811
    with pytest.raises(Unusable, match="convolutions stay in floats"):
        build(export(tmp_path, Mobile()), photos, serve="bf16")
