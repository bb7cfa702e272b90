"""A convolutional network on tailcut's own kernels gives ONNX Runtime's very bits."""

import platform
from functools import partial

import numpy as np
import onnx
import pytest
import torch
from onnx import helper, numpy_helper
from onnxruntime import quantization

import processors
from bit_flips import flip
from clients import Triton, json_request, request
from direct import run_directly
from fleets import wait_until
from handmade import export, write_bundle
from tailcut.train.codes import Slots
from tailcut.train.derived.network import finish, large_maps_one_by_one
from tailcut.train.forms import Form
from tailcut.train.graphs import Graph
from test_known_answers import server_on

ON_KERNELS = "it runs on tailcut's kernels"

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernels are for x86")


@pytest.fixture(autouse=True)
def kernels_whatever_their_time(monkeypatch):
    monkeypatch.setenv("TAILCUT_KERNELS", "always")


class Network:
    def __init__(self, height, width):
        self.shape, self.nodes, self.constants = [3, height, width], [], []
        self.random, self.channels = np.random.default_rng(height), {"image": 3}

    def constant(self, values) -> str:
        self.constants.append(numpy_helper.from_array(values, f"c{len(self.constants)}"))
        return self.constants[-1].name

    def add(self, operator, *inputs, **attributes) -> str:
        inputs = [it if isinstance(it, str) else self.constant(np.asarray(it)) for it in inputs]
        name = f"t{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, inputs, [name], **attributes))
        self.channels[name] = self.channels.get(inputs[0])
        return name

    def weights(self, *shape):
        return np.float32(self.random.normal(0, (2 / np.prod(shape[1:])) ** 0.5, shape))

    def conv(self, x, outputs, size=1, stride=1, group=1, bias=0.0):
        """A low `bias` leaves mostly zeros after a ReLU."""
        weights = self.weights(outputs, self.channels[x] // group, size, size)
        return self.conv_by(x, weights, self.weights(outputs) / 9 + bias, stride, group)

    def conv_by(self, x, weights, bias, stride, group, shape=None, pads=None):
        outputs, _, size, _ = shape or weights.shape
        # The mobile networks come from TensorFlow, which pads less before than after.
        pads = pads or [size // 2 - (group > 1 and stride > 1)] * 2 + [size // 2] * 2
        square = {"kernel_shape": [size] * 2, "strides": [stride] * 2, "pads": pads}
        name = self.add("Conv", x, weights, bias, group=group, **square)
        self.channels[name] = outputs
        return name

    def relu6(self, x):
        return self.add("Clip", x, np.float32(0), np.float32(6))

    def save(self, path, features):
        weights = self.weights(10, self.channels[features])
        logits = self.add("Gemm", self.add("Flatten", features), weights, transB=1)
        self.nodes.append(helper.make_node("Identity", [logits], ["scores"]))
        ports = [("image", ["N", *self.shape]), ("scores", ["N", 10])]
        ports = [[helper.make_tensor_value_info(name, 1, shape)] for name, shape in ports]
        path.write_bytes(export(helper.make_graph(self.nodes, "net", *ports, self.constants), {}))
        return path


def mobile(net):
    x = net.relu6(net.conv("image", 32, 3, 2))
    x = net.conv(net.relu6(net.conv(x, 32, 3, group=32)), 16)
    for outputs, size, stride in [(24, 3, 2), (24, 5, 1), (88, 5, 2), (88, 3, 1), (272, 5, 1)]:
        wide = 6 * net.channels[x]
        y = net.relu6(net.conv(x, wide))
        y = net.conv(net.relu6(net.conv(y, wide, size, stride, wide, bias=-1)), outputs)
        x = net.add("Add", y, x) if net.channels[x] == outputs else y
    return net.add("GlobalAveragePool", net.relu6(net.conv(x, 200)))


def unexpanded(net):
    """As in the first MobileNet, a depthwise convolution has no layer to itself before it."""
    x = net.relu6(net.conv("image", 32, 3))
    for outputs, stride in [(64, 1), (144, 2), (256, 1), (256, 2)]:
        wide = net.channels[x]
        x = net.relu6(net.conv(net.relu6(net.conv(x, wide, 3, stride, wide)), outputs))
    return net.add("GlobalAveragePool", x)


def residual(net, start=lambda: "image", conv=None, relu=None, pooled=lambda x: x):
    conv, relu = conv or net.conv, relu or (lambda x: net.add("Relu", x))
    x = relu(conv(start(), 64, 7, 2))
    x = pooled(net.add("MaxPool", x, kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4))
    for outputs, stride in [(128, 1), (128, 1), (320, 2)]:
        y = conv(relu(conv(relu(conv(x, 64, bias=-3)), 128, 3, stride)), outputs)
        x = relu(
            net.add("Add", y, x if net.channels[x] == outputs else conv(x, outputs, 1, stride))
        )
    return net.add("ReduceMean", x, axes=[2, 3])


class Int8:
    """Adds layers in the form that `train --serve int8` writes."""

    def __init__(self, net, largest_weight):
        self.net, self.largest_weight, self.scales = net, largest_weight, {}

    def dequantised(self, x, scale, zero):
        name = self.net.add("DequantizeLinear", x, np.float32(scale), np.uint8(zero))
        self.scales[name] = np.float32(scale)
        return name

    def rounded(self, x, scale, zero):
        x = self.net.add("QuantizeLinear", x, np.float32(scale), np.uint8(zero))
        return self.dequantised(x, scale, zero)

    def centred(self, x):
        return self.rounded(
            x, self.net.random.uniform(0.06, 0.1), self.net.random.integers(100, 150)
        )

    def pixels(self):
        std, mean = np.float32([[58, 57, 59], [124, 116, 104]]).reshape(2, 3, 1, 1)
        x = self.net.add("Add", self.net.add("Mul", "image", std), mean)
        return self.net.add("QuantizeLinear", x, np.float32(1), np.uint8(0))

    def conv(self, x, outputs, size=1, stride=1, group=1, bias=0.0, pads=None, then=None):
        net = self.net
        weights = net.weights(outputs, net.channels[x] // group, size, size)
        steps = np.abs(weights).max((1, 2, 3)) / self.largest_weight
        whole = np.int8((weights.T / steps).T.round())
        weights = net.add("DequantizeLinear", whole, steps, np.zeros(outputs, np.int8), axis=0)
        bias = np.int32(net.random.integers(-3000, 3000, outputs) * self.largest_weight // 127)
        bias = net.add("DequantizeLinear", bias, steps * self.scales[x], 0 * bias, axis=0)
        y = net.conv_by(x, weights, bias, stride, group, whole.shape, pads)
        return (then or self.centred)(y)

    def relu(self, x):
        """A range that starts at zero does a ReLU's work."""
        return x if x in self.scales else self.rounded(x, self.net.random.uniform(0.04, 0.06), 0)


def residual_in_int8(net, channels=4, largest_weight=127):
    int8 = Int8(net, largest_weight)

    def start():
        x = int8.pixels()
        if channels == 4:
            x = net.add("Pad", x, [0, 0, 0, 0, 0, 1, 0, 0], np.uint8(255))
        net.channels[x := int8.dequantised(x, 0.017, 114)] = channels
        return x

    def pooled(x):
        return int8.rounded(x, *(numpy_helper.to_array(it) for it in net.constants[-2:]))

    return residual(net, start, int8.conv, int8.relu, pooled)


def mobile_in_int8(net, largest_weight=127):
    """Its first three layers are in floats. Few of its channel counts fill a vector."""
    int8 = Int8(net, largest_weight)
    x = net.add("Cast", int8.pixels(), to=onnx.TensorProto.FLOAT)
    x = net.add("Sub", x, np.float32([124, 116, 104]).reshape(1, 3, 1, 1))
    x = net.relu6(net.conv_by(x, net.weights(32, 3, 3, 3) / 58, net.weights(32), 2, 1))
    x = int8.centred(net.conv(net.relu6(net.conv(x, 32, 3, group=32)), 16))
    for wide, outputs, size, stride, pads, activation in [
        (96, 24, 3, 2, None, int8.relu),
        (72, 24, 5, 1, None, int8.centred),
        (None, 24, 3, 1, [2, 0, 0, 2], int8.relu),
        (50, 22, 5, 1, [0, 4, 4, 0], int8.centred),
        (None, 40, 5, 2, [2, 2, 2, 2], int8.centred),
        (512, 40, 3, 1, None, int8.centred),
        (112, 64, 3, 2, [1, 1, 1, 1], int8.relu),
    ]:
        y = int8.conv(x, wide, then=activation) if wide else x
        wide = net.channels[y]
        y = int8.conv(int8.conv(y, wide, size, stride, wide, pads=pads, then=activation), outputs)
        x = int8.centred(net.add("Add", y, x)) if net.channels[x] == outputs else y
    # No pointwise convolution follows this depthwise one.
    x = int8.conv(int8.conv(x, 64, 3, group=64), 100, 3)
    return net.add("ReduceMean", x, axes=[2, 3])


def gated_in_int8(net, largest_weight=127):
    """EfficientNet's blocks and MobileNetV3's, whose activations and gates are in floats."""
    int8 = Int8(net, largest_weight)

    def swish(x, gate):
        return net.add("Mul", x, net.add(gate, x))

    x = net.add("Cast", int8.pixels(), to=onnx.TensorProto.FLOAT)
    x = net.add("Sub", x, np.float32([124, 116, 104]).reshape(1, 3, 1, 1))
    x = net.conv_by(x, net.weights(16, 3, 3, 3) / 58, net.weights(16), 2, 1)
    x = net.add("Mul", x, net.add("HardSigmoid", x, alpha=1 / 6))
    x = int8.centred(net.add("Add", net.conv(net.relu6(net.conv(x, 16, 3, group=16)), 16), x))
    for wide, size, stride, gate in [(72, 5, 2, "Sigmoid"), (50, 3, 1, "HardSigmoid")]:
        y = int8.centred(swish(int8.conv(x, wide), gate))
        y = swish(int8.conv(y, wide, size, stride, wide), gate)
        squeezed = int8.conv(int8.centred(net.add("ReduceMean", y, axes=[2, 3])), 6)
        factors = net.add(gate, int8.conv(int8.centred(swish(squeezed, gate)), wide))
        y = int8.conv(int8.centred(net.add("Mul", y, factors)), 24)
        x = int8.centred(net.add("Add", y, x)) if stride == 1 else y
    x = int8.rounded(net.add("GlobalAveragePool", int8.conv(x, 200)), 0.01, 120)
    return int8.conv(x, 100)


IN_INT8 = [residual_in_int8, mobile_in_int8, gated_in_int8]


def wholly_in_int8(path, build=mobile_in_int8, largest_weight=127):
    """Its classifier is in int8 too, so the kernels leave nothing to the runtime."""
    net = Network(28, 28)
    int8 = Int8(net, largest_weight)
    pooled = build(net, largest_weight=largest_weight)
    if build is mobile_in_int8:
        # Its mean of floats gives way to one of bytes.
        pooled = net.add("GlobalAveragePool", net.nodes.pop().input[0])
    x = int8.rounded(net.add("Flatten", int8.rounded(pooled, 0.02, 120)), 0.02, 120)
    shape = 10, net.channels[x]
    weights = np.int8(net.random.integers(-largest_weight, largest_weight + 1, shape))
    weights = net.add("DequantizeLinear", weights, np.float32(0.01), np.int8(0))
    net.nodes.append(helper.make_node("Gemm", [x, weights], ["scores"], transB=1))
    ports = [("image", [1, *net.shape]), ("scores", [1, 10])]
    ports = [[helper.make_tensor_value_info(name, 1, shape)] for name, shape in ports]
    path.write_bytes(export(helper.make_graph(net.nodes, "net", *ports, net.constants), {}))
    return path


def grouped(net):
    x = net.conv("image", 64, 3, 2)
    for _ in range(8):
        x = net.relu6(net.conv(x, 64, 3, group=2))
    return net.add("GlobalAveragePool", x)


def serve(nodes, build, size=(67, 53)):
    net = Network(*size)
    path = net.save(nodes.folder / "net.onnx", build(net))
    nodes.run("deploy", path)
    (server := nodes.server(lanes=2)).ready()
    images = np.float32(net.random.normal(0, 1, [5, *net.shape]))
    images[1], images[2, :, : size[0] // 2] = 0, -2
    images[3] *= 3
    return path, server, nodes.frontend(), images


@pytest.mark.parametrize("size", [(17, 19), (67, 53), (160, 200)])
@pytest.mark.parametrize("build", [mobile, unexpanded, residual, *IN_INT8])
def test_the_kernels_give_the_runtimes_bits(nodes, build, size):
    path, server, fleet, images = serve(nodes, build, size)
    assert ON_KERNELS in server.log.read_text()
    with Triton(fleet, "http") as client:
        scores = client.infer(images, model="net").scores
    assert np.array_equal(scores, run_directly(path, images))
    assert len(np.unique(scores, axis=0)) == len(images)


def served_on(nodes, monkeypatch, processor, images, choice) -> np.ndarray:
    monkeypatch.setitem(nodes.environment, "TAILCUT_KERNELS", choice)
    (server := server_on(nodes, processor)).ready()
    assert (ON_KERNELS in server.log.read_text()) == (choice == "always")
    with Triton(nodes.frontend(), "http") as client:
        scores = client.infer(images, model="net").scores
    server.process.terminate()
    server.process.wait()
    return scores


@pytest.mark.parametrize(
    ("processor", "largest_weight"),
    [(processors.AVX2, 64), (processors.AVX2, 127), (processors.AVX_VNNI, 127)],
    ids=["7 bits", "8 bits", "VNNI"],
)
@pytest.mark.parametrize("build", IN_INT8)
def test_on_avx2_the_kernels_give_the_bits_of_exact_sums(
    nodes, monkeypatch, build, processor, largest_weight
):
    net = Network(45, 70)
    path = net.save(nodes.folder / "net.onnx", build(net, largest_weight=largest_weight))
    nodes.run("deploy", path, "--no-known-answers")
    images = np.float32(net.random.choice([-2, 2], [5, *net.shape]))
    on_avx2 = partial(served_on, nodes, monkeypatch, processor, images)
    assert np.array_equal(on_avx2("always"), on_avx2("never"))


@pytest.mark.parametrize("build", IN_INT8)
def test_a_version_that_is_computed_as_avx2_stays_on_the_kernels(nodes, monkeypatch, build):
    """They use this processor's own instructions, and the runtime only those of AVX2."""
    net = Network(45, 70)
    nodes.run("deploy", net.save(nodes.folder / "net.onnx", build(net)), "--compute-as=avx2")
    images = np.float32(net.random.normal(0, 1, [5, *net.shape]))
    served = partial(served_on, nodes, monkeypatch)
    assert np.array_equal(served("", images, "always"), served(processors.AVX2, images, "never"))


def test_sums_that_saturate_on_avx2_for_no_probe_give_the_runtimes_bits(nodes, monkeypatch):
    net = Network(33, 31)
    path = net.save(nodes.folder / "net.onnx", residual_in_int8(net, channels=3))
    nodes.run("deploy", path, "--mean=128", "--std=1000", "--no-known-answers")
    images = np.float32(net.random.choice([-2, 2], [5, *net.shape]))
    on_avx2 = partial(served_on, nodes, monkeypatch, processors.AVX2, images)
    assert np.array_equal(on_avx2("always"), on_avx2("never"))


def varied(net):
    """A gate, SiLU, groups, a concatenation and pools, for the runtime's own quantiser."""

    def silu(x):
        return net.add("Mul", x, net.add("Sigmoid", x))

    def relu(x):
        return net.add("Relu", x)

    square = {"kernel_shape": [3, 3], "strides": [2, 2]}
    x = net.add("MaxPool", relu(net.conv("image", 80, 3)), ceil_mode=1, **square)
    y = silu(net.conv(silu(net.conv(x, 96)), 96, 5, 1, 96))
    gate = net.conv(relu(net.conv(net.add("GlobalAveragePool", y), 8)), 96)
    y = silu(net.conv(net.add("Mul", y, net.add("Sigmoid", gate)), 80))
    x = net.add("AveragePool", net.add("Add", x, y), pads=[1] * 4, **square)
    x = net.add("Concat", relu(net.conv(x, 32, 3, group=4)), net.conv(x, 32), axis=1)
    net.channels[x] = 64
    x = net.add("AveragePool", relu(net.conv(x, 64, 3)), kernel_shape=[2, 2], strides=[2, 2])
    return net.add("GlobalAveragePool", net.conv(x, 40))


class Calibration(quantization.CalibrationDataReader):
    def __init__(self, images):
        self.feeds = ({"image": it[None]} for it in images)

    def get_next(self):
        return next(self.feeds, None)


@pytest.mark.parametrize(
    "options",
    [
        {"per_channel": True},
        {"quant_format": quantization.QuantFormat.QOperator},
    ],
    ids=["scales by channel", "one scale"],
)
@pytest.mark.parametrize("threads", [1, 3])
def test_a_graph_from_the_runtimes_own_quantiser_runs_on_the_kernels(nodes, options, threads):
    net = Network(54, 67)
    path = net.save(nodes.folder / "net.onnx", varied(net))
    images = np.float32(net.random.normal(0, 1, [5, *net.shape]))
    unsigned = quantization.QuantType.QUInt8
    quantization.quantize_static(
        path, path, Calibration(images[:2]), activation_type=unsigned, reduce_range=True, **options
    )
    nodes.run("deploy", path)
    (server := nodes.server(f"--inference-threads={threads}", lanes=1)).ready()
    assert ON_KERNELS in server.log.read_text()
    with Triton(nodes.frontend(), "http") as client:
        assert np.array_equal(client.infer(images, model="net").scores, run_directly(path, images))


def test_deploy_names_the_cure_for_signed_activations_that_stay_in_floats(nodes):
    net = Network(54, 67)
    path = net.save(nodes.folder / "net.onnx", residual(net))
    images = np.float32(net.random.normal(0, 1, [2, *net.shape]))
    quantization.quantize_static(path, path, Calibration(images))
    assert "`activation_type=QUInt8`" in nodes.run("deploy", path).stderr


@pytest.mark.filterwarnings("ignore")
def test_a_graph_from_pytorchs_quantiser_runs_on_the_kernels(nodes):
    """Its exporter makes each bias's zero points with an operator that takes their number."""
    torch.manual_seed(0)
    layers = [torch.nn.Conv2d(inputs, 32, 3) for inputs in [3] + [32] * 7]
    stubs = torch.ao.quantization.QuantStub(), torch.ao.quantization.DeQuantStub()
    model = torch.nn.Sequential(stubs[0], *layers, stubs[1], torch.nn.Flatten()).eval()
    model.qconfig = torch.ao.quantization.get_default_qconfig("x86")
    images, path = torch.randn(5, 3, 19, 20), nodes.folder / "net.onnx"
    model = torch.ao.quantization.quantize(model, lambda it: it(images), [])
    names = {"input_names": ["image"], "output_names": ["scores"]}
    batches = {"image": {0: "N"}, "scores": {0: "N"}}
    torch.onnx.export(model, images[:1], path, dynamo=False, dynamic_axes=batches, **names)
    nodes.run("deploy", path, "--form=logits")
    (server := nodes.server(lanes=1)).ready()
    assert ON_KERNELS in server.log.read_text()
    with Triton(nodes.frontend(), "http") as client:
        scores = client.infer(images.numpy(), model="net").scores
    assert np.array_equal(scores, run_directly(path, images.numpy()))


def test_a_parity_model_runs_on_the_kernels_at_every_size(nodes):
    """Its first maps are so large that it loops over its members there, as a derived one does."""
    net, bundle = Network(128, 128), nodes.folder / "bundle"
    model = onnx.load(net.save(nodes.folder / "net.onnx", mobile_in_int8(net)))
    graph = Graph(model)
    graph.replace(next(it for it in graph.nodes if it.op_type == "Cast").input[0], "pixels")
    network = large_maps_one_by_one(finish(graph, "scores"), np.zeros(net.shape, np.uint8))
    parity = onnx.load_from_string(
        Slots(4, 10, Form("logits")).parity_model(network, (3, "h", "w"))
    )
    assert "Scan" in {it.op_type for it in parity.graph.node}
    sizes = [
        {
            "members": members,
            "tile": tile,
            "window": [0, 0, 128, 128],
            "time": 1,
            "work": 1,
            "agreement": 1,
        }
        for members, tile in [(4, [64, 64]), (3, [75, 70]), (2, [30, 91]), (1, [128, 128])]
    ]
    tensor = {"datatype": "FP32", "shape": net.shape, "layout": "CHW", "mean": [116], "std": [58]}
    write_bundle(
        bundle, model.graph, parity.graph, tensor, {"name": "slots", "k": 4, "sizes": sizes}
    )
    nodes.run("deploy", bundle)
    (server := nodes.server(lanes=1)).ready()
    # It is ready only if it has given the known answers, which the runtime recorded for each size.
    assert "its parity model runs on tailcut's kernels" in server.log.read_text()


def test_a_network_that_has_no_kernels_is_served_by_the_runtime(nodes):
    path, server, fleet, images = serve(nodes, grouped)
    assert ON_KERNELS not in server.log.read_text()
    with Triton(fleet, "http") as client:
        assert np.array_equal(client.infer(images, model="net").scores, run_directly(path, images))


def test_a_head_that_hides_a_difference_from_the_probes_gets_the_right_features(nodes):
    """It takes its channels last, as Keras has them, and reads them only for strong inputs."""
    net, x = Network(4, 4), "image"
    for _ in range(8):
        x = net.relu6(net.conv(x, 32, 3))
    features = net.add("Flatten", net.add("Transpose", x, perm=[0, 2, 3, 1]))
    most = net.add("ReduceMax", features)
    is_strong = net.add("Greater", most, np.float32(1.3))
    net.channels[x := net.add("Where", is_strong, features, most)] = 4 * 4 * 32
    nodes.run("deploy", path := net.save(nodes.folder / "net.onnx", x), "--mean=0", "--std=1000")
    nodes.server(lanes=1).ready()
    images = np.float32(net.random.choice([-1, 1], [5, *net.shape]))
    with Triton(nodes.frontend(), "http") as client:
        assert np.array_equal(client.infer(images, model="net").scores, run_directly(path, images))


def assert_answers_only_after_noticing(server, fleet, path, images):
    """The first answer after a flipped bit is right, and the server has reported the damage."""

    def is_answered() -> bool:
        code, body = request(fleet, "/v2/models/net/infer", json_request(images[:1]))
        if code == 200:
            assert "its weights have changed in memory" in server.log.read_text()
            scores = np.float32(body["outputs"][0]["data"])
            assert np.array_equal(scores, run_directly(path, images[:1])[0])
        return code == 200

    wait_until(is_answered, "an answer")


@pytest.mark.parametrize(
    ("build", "layer"),
    [(mobile, it) for it in (0, 7, 17, 18)]
    + [(partial(mobile_in_int8, largest_weight=64), it) for it in (7, 8, 9, 22)],
    ids=[
        "first",
        "depthwise",
        "sparse",
        "last",
        "expansion",
        "depthwise in int8",
        "folded",
        "projection",
    ],
)
def test_no_answer_leaves_with_a_flipped_bit(nodes, build, layer):
    path, server, fleet, images = serve(nodes, build, (24, 24))
    assert ON_KERNELS in server.log.read_text()
    filters = [it for it in onnx.load(path).graph.initializer if len(it.dims) == 4]
    weights = numpy_helper.to_array(filters[layer])
    # In int8, the kernels keep four channels of each output together, or four taps of a column.
    # Where they fold a panel, it is eight channels.
    rows = weights.swapaxes(2, 3).reshape(len(weights), -1)
    words = [weights[-1, -1, 0, 0]] if build is mobile else [rows[:4, :4], rows[:4, :8]]
    assert any(flip(server.process.pid, it.tobytes(), bit=0) for it in words)
    assert_answers_only_after_noticing(server, fleet, path, images)
