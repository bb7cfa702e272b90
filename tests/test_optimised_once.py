"""What a server runs is the file as it was given, and no upgrade gives a version two answers."""

import numpy as np
import onnx
import pytest
import torch
from onnx import TensorProto, helper
from onnxruntime import quantization
from onnxruntime.quantization import QuantFormat, QuantType

import processors
from direct import run_directly, run_directly_on
from fleets import TAILCUT, wait_until
from handmade import export
from nodes import ANY_PORT
from test_kernels import ON_KERNELS, Calibration, Network, mobile_in_int8, varied
from test_known_answers import on
from test_mixed_processors import net_scores
from test_upgrade import PREVIOUS, RELEASE_0_6
from wrong_servers import checks, runs, start, status, stop, wait_for_links

FLAGS = ["--form=logits", "--mean=128", "--std=64"]
# They are brighter than any probe, which some models below can tell.
IMAGES = np.float32(np.random.default_rng(0).normal(0, 1.5, [12, 3, 32, 32]))


@pytest.fixture(autouse=True)
def kernels_whatever_their_time(monkeypatch):
    monkeypatch.setenv("TAILCUT_KERNELS", "always")


def linear(net, x, inputs, outputs):
    product = net.add("MatMul", x, net.weights(outputs, inputs).T.copy())
    net.channels[name := net.add("Add", product, net.weights(outputs))] = outputs
    return name


def fusable_head(path):
    """Its head's products are fused only for a known batch, and no probe reaches them."""
    net = Network(32, 32)
    mobile_in_int8(net)
    features = net.nodes.pop().input[0]
    tokens = net.add("Transpose", net.add("Reshape", features, [0, 100, -1]), perm=[0, 2, 1])
    mixed = linear(net, net.add("Relu", linear(net, tokens, 100, 600)), 600, 100)
    brightest = net.add("ReduceMax", "image")
    is_bright = net.add("Greater", net.add("Reshape", brightest, [1]), np.float32(3))
    pooled = net.add("ReduceMax", net.add("Where", is_bright, mixed, tokens), axes=[1])
    net.channels[pooled] = 100
    return net.save(path, pooled)


def quantised(path, build, **options):
    net = Network(32, 32)
    net.save(path, build(net))
    quantization.quantize_static(path, path, Calibration(IMAGES[:4]), **options)
    return path


def gated_residual(net):
    x = net.add("Relu", net.conv("image", 32, 3, 2))
    for _ in range(2):
        x = net.add("Relu", net.conv(x, 32, 3))
        y = net.conv(net.add("Relu", net.conv(x, 32, 3)), 32, 3)
        squeezed = net.add("Relu", net.conv(net.add("ReduceMean", y, axes=[2, 3]), 16))
        y = net.add("Mul", y, net.add("Sigmoid", net.conv(squeezed, 32)))
        x = net.add("Relu", net.add("Add", y, x))
    return net.add("GlobalAveragePool", x)


def roundings_in_a_row(path):
    """One optimisation leaves two roundings side by side, and a second would merge them."""
    return quantised(path, gated_residual, op_types_to_quantize=["Conv"])


def no_rounding(path):
    """It has no `QuantizeLinear`, and the runtime multiplies bytes all the same."""
    net = Network(32, 32)
    pixels = net.add("Flatten", "image")
    x = net.add("DequantizeLinear", pixels, np.float32(1 / 255), np.uint8(0))
    weights = np.int8(net.random.integers(-127, 128, (16, 3 * 32 * 32)))
    weights = net.add("DequantizeLinear", weights, np.float32(1e-3), np.int8(0))
    x = net.add("Add", net.add("Gemm", x, weights, transB=1), net.weights(16))
    net.channels[x := net.add("Relu", x)] = 16
    model = onnx.load(net.save(path, x))
    model.graph.input[0].type.tensor_type.elem_type = TensorProto.UINT8
    onnx.save(model, path)
    return path


def four_bits(path):
    net = Network(32, 32)
    values = net.random.integers(-7, 8, 768 * 64)
    net.constants.append(helper.make_tensor("w", TensorProto.INT4, (768, 64), values))
    scales = np.float32(net.random.uniform(0.01, 0.02, (6, 64)))
    weights = net.add("DequantizeLinear", "w", scales, axis=0, block_size=128)
    x = net.add("MatMul", net.add("Reshape", "image", [0, 4, 768]), weights)
    net.channels[x] = 256
    model = onnx.load(net.save(path, x))
    model.ir_version, model.opset_import[0].version = 10, 21
    onnx.save(model, path)
    return path


class Hybrid(torch.nn.Module):
    """Convolutions, and then a layer of attention."""

    def __init__(self):
        super().__init__()
        convolutions = [
            (torch.nn.Conv2d(it, 32, 3), torch.nn.ReLU()) for it in [3, 32, 32, 32, 32, 32, 32, 32]
        ]
        self.body = torch.nn.Sequential(*(layer for pair in convolutions for layer in pair))
        self.attention = torch.nn.TransformerEncoderLayer(32, 2, 64, 0.0, batch_first=True)
        self.classifier = torch.nn.Linear(32, 10)

    def forward(self, image):
        return self.classifier(self.attention(self.body(image).flatten(2).transpose(1, 2)).mean(1))


def from_pytorch(path):
    torch.manual_seed(0)
    names = {"input_names": ["image"], "output_names": ["scores"]}
    batches = {"image": {0: "N"}, "scores": {0: "N"}}
    example = torch.from_numpy(IMAGES[:1])
    torch.onnx.export(Hybrid(), example, path, dynamo=False, dynamic_axes=batches, **names)
    return path


def dynamic(path):
    quantization.quantize_dynamic(from_pytorch(path), path, op_types_to_quantize=["MatMul", "Gemm"])
    return path


def static(path, **options):
    quantization.quantize_static(from_pytorch(path), path, Calibration(IMAGES[:4]), **options)
    return path


UNSIGNED = {"activation_type": QuantType.QUInt8}
FILES = {
    "a head that could be fused": fusable_head,
    "two roundings in a row": roundings_in_a_row,
    "no rounding": no_rounding,
    "weights of four bits": four_bits,
    "PyTorch in floats": from_pytorch,
    "PyTorch, dynamic": dynamic,
    "PyTorch, attention in floats": lambda it: static(
        it, op_types_to_quantize=["Conv", "Gemm"], per_channel=True, **UNSIGNED
    ),
    "PyTorch, only convolutions": lambda it: static(it, op_types_to_quantize=["Conv"], **UNSIGNED),
    "signed activations": lambda it: quantised(it, varied),
    "operators": lambda it: quantised(it, varied, quant_format=QuantFormat.QOperator, **UNSIGNED),
}


def inputs_and_flags(build) -> tuple[np.ndarray, list[str]]:
    if build is no_rounding:
        return np.uint8((IMAGES * 64 + 128).clip(0, 255)), FLAGS[:1]
    return IMAGES, FLAGS


def deploy(nodes, build, processor: dict, program=TAILCUT):
    """Returns its inputs, and the file's own answers on that processor."""
    path, (images, flags) = build(nodes.folder / "net.onnx"), inputs_and_flags(build)
    deploying = nodes.start("deploy", path, *flags, program=program, **processor)
    assert not deploying.process.wait(), deploying.log.read_text()
    return images, run_directly_on(processor, path, images)


def only_answer(frontend, servers, images) -> np.ndarray:
    """Each of the servers must give it."""
    wait_for_links(frontend, len(servers))
    enough, answers = [runs(it) + 5 * len(images) for it in servers], []

    def have_all_run() -> bool:
        answers.append(net_scores(frontend, images))
        return all(runs(it) >= count for it, count in zip(servers, enough, strict=True))

    wait_until(have_all_run, "every server to answer")
    [answer] = np.unique(answers, axis=0)
    return answer


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", [processors.OWN, processors.AVX2], ids=["here", "AVX2"])
@pytest.mark.parametrize("build", FILES.values(), ids=FILES)
def test_a_server_gives_the_bits_of_the_file(nodes, build, kind):
    images, right = deploy(nodes, build, processor := on(nodes, kind))
    server = start(nodes, "m", **processor)
    assert build is not fusable_head or ON_KERNELS in server.log.read_text()
    assert np.array_equal(only_answer(nodes.frontend(), [server], images), right)
    assert len(np.unique(right, axis=0)) == len(images)


def in_fp16(path, batch):
    weights = np.float16(np.random.default_rng(0).normal(0, 0.1, (3 * 32 * 32, 10)))
    steps = [helper.make_node("Tanh", ["image"], ["bent"])]
    steps += [helper.make_node("Flatten", ["bent"], ["row"])]
    steps += [helper.make_node("MatMul", ["row", "weights"], ["scores"])]
    ports = [("image", [batch, 3, 32, 32]), ("scores", [batch, 10])]
    ports = [[helper.make_tensor_value_info(it, TensorProto.FLOAT16, sides)] for it, sides in ports]
    constants = [onnx.numpy_helper.from_array(weights, "weights")]
    path.write_bytes(export(helper.make_graph(steps, "net", *ports, constants), {}))
    return path


@pytest.mark.parametrize("batch", [1, "N"])
def test_ports_in_fp16_round_as_the_files_do(nodes, batch):
    nodes.run("deploy", path := in_fp16(nodes.folder / "net.onnx", batch), *FLAGS)
    answer = only_answer(nodes.frontend(), [start(nodes, "m")], IMAGES)
    assert np.array_equal(answer, run_directly(path, np.float16(IMAGES)))


def test_a_file_in_fp16_that_0_6_deployed_can_be_deployed_again(nodes):
    deploy = "deploy", in_fp16(nodes.folder / "net.onnx", "N"), *FLAGS
    nodes.run(*deploy, program=RELEASE_0_6)
    assert "does not round its FP16 ports" in nodes.run(*deploy).stderr


def eight_bits(path):
    return quantised(path, varied, **UNSIGNED)


ALTERED_BY_0_6 = [
    pytest.param(fusable_head, processors.OWN, id="head"),
    pytest.param(roundings_in_a_row, processors.AVX2, id="roundings"),
    pytest.param(no_rounding, processors.AVX2, id="sums"),
]


@pytest.mark.parametrize(
    ("build", "kind", "release"),
    [pytest.param(*it.values, RELEASE_0_6, id=f"0.6, {it.id}") for it in ALTERED_BY_0_6]
    + [pytest.param(eight_bits, processors.AVX2, PREVIOUS, id="0.5")],
)
def test_scores_that_an_earlier_release_got_wrong_change_at_one_order(nodes, build, kind, release):
    images, right = deploy(nodes, build, processor := on(nodes, kind), release)
    old, frontend = start(nodes, "old", program=release, **processor), nodes.frontend()
    before = only_answer(frontend, [old], images)
    assert not np.array_equal(before, right)
    new = [start(nodes, "new", **processor)]
    assert np.array_equal(only_answer(frontend, [old, *new], images), before)
    stop(old)
    new += [start(nodes, "later", **processor)]
    assert np.array_equal(only_answer(frontend, new, images), before)
    assert checks(frontend, "differed") == 0
    assert any("`tailcut record-answers net/" in it for it in status(nodes)["warnings"])

    nodes.run("record-answers")
    wait_until(lambda: all(it.log.read_text().count("loaded version") == 2 for it in new), "loads")
    assert np.array_equal(only_answer(frontend, new, images), right)
    wait_until(lambda: "record-answers" not in str(status(nodes)["warnings"]), "no more advice")


@pytest.mark.parametrize(("build", "kind"), ALTERED_BY_0_6)
def test_a_server_of_0_6_stays_out_of_a_new_version_that_it_would_alter(nodes, build, kind):
    deploy(nodes, build, processor := on(nodes, kind))
    old = nodes.start("server", f"--listen={ANY_PORT}", program=RELEASE_0_6, **processor)
    log = old.log.read_text
    wait_until(lambda: "cannot load" in log() or "loaded version" in log(), "its load to end")
    assert "known answers" in log() and "loaded version" not in log()


@pytest.mark.parametrize("kind", [processors.OWN, processors.AVX2], ids=["here", "AVX2"])
@pytest.mark.parametrize("deployer", [RELEASE_0_6, TAILCUT], ids=["0.6", "this"])
@pytest.mark.parametrize("first", [RELEASE_0_6, TAILCUT], ids=["upgrade", "going back"])
def test_both_releases_share_any_other_version(nodes, first, deployer, kind):
    programs = [first, TAILCUT if first == RELEASE_0_6 else RELEASE_0_6]
    images, right = deploy(nodes, eight_bits, processor := on(nodes, kind), deployer)
    servers = [start(nodes, f"m{nodes.count}", program=it, **processor) for it in programs]
    assert np.array_equal(only_answer(nodes.frontend(), servers, images), right)
    assert all(it.log.read_text().count("loaded version") == 1 for it in servers)
