"""What a server seals: all that a flipped bit could spoil, and nothing that changes by itself."""

import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onnx
import pytest

from bit_flips import flip, written
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, wait_until
from nodes import ANY_PORT
from processes import named, read
from test_self_checks import A_FEW_CHECKS_S, cpu_s, deploy
from variants import SLOW, UNIT_VECTOR, constant, ending_in, node, run

BLACK = np.zeros((1, 1, 28, 28), np.uint8)
LIGHT = [
    node("Cast", ["image"], ["pixels"], to=1),
    node("ReduceMax", ["pixels"], ["light"], keepdims=0),
]
# A pattern changes as it is used.
MATCHING = [
    node("Cast", ["raw"], ["text"], to=onnx.TensorProto.STRING),
    node("RegexFullMatch", ["text"], ["is_low"], pattern=".*1.*2.*"),
    node("Cast", ["is_low"], ["matches"], to=1),
]


def if_black(*steps, is_bright=False) -> list:
    """The steps make `dark` of `raw`, in a branch that no warm-up and no probe takes. If it is for
    bright images instead, the probes do."""

    def branch(steps, name):
        port = onnx.helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, ["N", 10])
        return onnx.helper.make_graph(steps, name, [], [port])

    dark, lit = branch(steps, "dark"), branch([node("Neg", ["raw"], ["lit"])], "lit")
    choice = node("If", ["is_black"], ["scores"], then_branch=dark, else_branch=lit)
    test = [constant("half", np.float32(0.5)), node("Less", ["light", "half"], ["is_black"])]
    if is_bright:
        test = [constant("two", np.float32(2)), node("Greater", ["light", "two"], ["is_black"])]
    return [*LIGHT, *test, choice]


def deploy_at_opset_20(nodes, ending: list, *domains, functions=(), name="fashion", flags=()):
    model = onnx.load(ending_in(path := nodes.folder / f"{name}.onnx", UNIT_VECTOR, ["scores"]))
    del model.graph.node[-len(UNIT_VECTOR) :]
    model.graph.node.extend(ending)
    model.graph.output[0].type.tensor_type.shape.dim[1].dim_param = "width"
    model.opset_import[0].version = 20
    model.opset_import.extend(domains)
    model.functions.extend(functions)
    onnx.save(model, path)
    nodes.run("deploy", path, *flags)
    return path


@pytest.mark.parametrize("flags", [[], ["--inference-threads=2"]], ids=["one thread", "two"])
def test_no_answer_leaves_with_a_flipped_bit_in_a_leaf_that_no_probe_reaches(nodes, flags):
    leaf = np.float32(0.7654321)
    tree = node(
        "TreeEnsembleRegressor",
        ["row"],
        ["scores"],
        domain="ai.onnx.ml",
        n_targets=1,
        nodes_treeids=[0, 0, 0],
        nodes_nodeids=[0, 1, 2],
        nodes_featureids=[0, 0, 0],
        nodes_modes=["BRANCH_LEQ", "LEAF", "LEAF"],
        nodes_values=[0.5, 0.0, 0.0],
        nodes_truenodeids=[1, 0, 0],
        nodes_falsenodeids=[2, 0, 0],
        target_treeids=[0, 0],
        target_nodeids=[1, 2],
        target_ids=[0, 0],
        target_weights=[float(leaf), 2.0],
    )
    row = [constant("one", [1, 1]), node("Reshape", ["light", "one"], ["row"])]
    path = deploy_at_opset_20(
        nodes, [*LIGHT, *row, tree], onnx.helper.make_opsetid("ai.onnx.ml", 3)
    )
    (server := nodes.server(*flags, lanes=1)).ready()
    fleet = nodes.frontend()
    assert flip(server.process.pid, leaf.tobytes(), bit=22)

    def answer():
        code, body = request(fleet, INFER, json_request(BLACK))
        return code == 200 and body["outputs"][0]["data"]

    assert wait_until(answer, "an answer") == pytest.approx(run(path, BLACK)["scores"][0])


@pytest.mark.parametrize(
    "steps",
    [
        [node("Elu", ["raw"], ["dark"])],
        [node("RandomNormalLike", ["raw"], ["dark"])],
        [
            node("Cast", ["raw"], ["text"], to=onnx.TensorProto.STRING),
            node("RegexFullMatch", ["text"], ["is_low"], pattern=".*1.*2.*"),
            node("Cast", ["is_low"], ["dark"], to=1),
        ],
    ],
    ids=lambda steps: steps[len(steps) // 2].op_type,
)
def test_a_branch_that_is_first_taken_by_a_query_is_no_damage(nodes, steps):
    deploy_at_opset_20(nodes, if_black(*steps))
    (server := nodes.server()).ready()
    assert request(nodes.frontend(), INFER, json_request(BLACK))[0] == 200
    assert "out of service" not in server.log.read_text()


def test_a_dropout_that_first_draws_for_a_query_is_no_damage(nodes):
    test = [constant("half", np.float32(0.5)), node("Less", ["light", "half"], ["is_black"])]
    dropout = node("Dropout", ["raw", "half", "is_black"], ["scores"], seed=1)
    deploy_at_opset_20(nodes, [*LIGHT, *test, dropout])
    (server := nodes.server()).ready()
    assert request(nodes.frontend(), INFER, json_request(BLACK))[0] == 200
    assert "out of service" not in server.log.read_text()


ALLOCATORS = {
    "its own sized delete, as jemalloc has": """
        void free(void *);
        void _ZdlPvm(void *data, unsigned long size) { free(data); }
        void _ZdaPvm(void *data, unsigned long size) { free(data); }
    """,
    "a new as it starts, as tcmalloc has": """
        #define _GNU_SOURCE
        #include <dlfcn.h>
        void *_Znwm(unsigned long), *state;
        unsigned long (*usual)(void *);
        __attribute__((constructor)) static void start(void) {
            state = _Znwm(8);
            usual = dlsym(RTLD_NEXT, "malloc_usable_size");
        }
        unsigned long malloc_usable_size(void *data) { return usual(data); }
    """,
}


@pytest.mark.parametrize("source", ALLOCATORS.values(), ids=ALLOCATORS)
def test_a_server_runs_with_a_preloaded_allocator(nodes, images, oracle, source):
    library = nodes.folder / "allocator.so"
    compiler = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(compiler, input=source, text=True, check=True)
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.start("server", f"--listen={ANY_PORT}", LD_PRELOAD=str(library))).ready()
    _, body = request(nodes.frontend(), INFER, json_request(images[:1]))
    oracle.check_exact(images[:1], body["outputs"][0]["data"])
    assert not any(it in server.log.read_text() for it in ["out of service", "only probes"])


def serve_beside_a_pattern(nodes):
    """A pattern changes as it is used."""
    slope = np.float32(0.1234567)
    steps = [
        node("Cast", ["raw"], ["text"], to=onnx.TensorProto.STRING),
        node("RegexFullMatch", ["text"], ["is_low"], pattern="-.*"),
        node("Cast", ["is_low"], ["signs"], to=1),
        constant("half", np.float32(0.5)),
        node("Sub", ["light", "half"], ["lit"]),
        node("LeakyRelu", ["lit"], ["shift"], alpha=float(slope)),
        node("Add", ["signs", "shift"], ["scores"]),
    ]
    path = deploy_at_opset_20(nodes, [*LIGHT, *steps])
    (server := nodes.server()).ready()
    return path, server, lambda: flip(server.process.pid, slope.tobytes(), bit=22)


def test_no_answer_leaves_with_a_fault_beside_an_operator_that_changes_itself(nodes):
    path, server, flip_it = serve_beside_a_pattern(nodes)
    fleet = nodes.frontend()
    assert flip_it()
    code, body = request(fleet, INFER, json_request(BLACK))
    assert code != 200 or body["outputs"][0]["data"] == pytest.approx(run(path, BLACK)["scores"][0])
    server.wait_for_log("have changed in memory")


def flip_the_sigmoid(server):
    """It is the first coefficient of the polynomial that ONNX Runtime computes that with."""
    coefficient = np.float32(2.48287947061529e-01).tobytes()
    if not flip(server.process.pid, coefficient, bit=22, library="libonnxruntime"):
        pytest.fail("this ONNX Runtime has no such constant")


def is_wrong_after_a_flip_in_the_code(nodes, bundle) -> bool:
    (server := nodes.server(lanes=1)).ready()
    fleet = nodes.frontend()
    flip_the_sigmoid(server)
    code, body = request(fleet, INFER, json_request(BLACK, {"timeout": 5_000_000}))
    server.process.kill()
    right = run(bundle / "model.onnx", BLACK)["scores"][0]
    return code == 200 and body["outputs"][0]["data"] != pytest.approx(right, abs=1e-4)


def test_a_fault_in_code_that_nothing_has_run_is_found(nodes):
    deploy(nodes, if_black(node("Sigmoid", ["raw"], ["dark"])))
    (server := nodes.server()).ready()
    flip_the_sigmoid(server)
    server.wait_for_log("code has changed in memory")


def sealed_mappings(pid: int, names=("/tailcut", "/libonnxruntime.", "memfd:relocated")):
    lines = [it for it in read(pid, "maps").splitlines() if any(name in it for name in names)]
    spans = [it.split()[0] for it in lines if it.split()[1].startswith("r-")]
    return [[int(it, 16) for it in span.split("-")] for span in spans]


@pytest.mark.parametrize("name", ["/tailcut", "memfd:relocated"])
def test_no_answer_leaves_with_a_fault_in_our_own_program_or_a_relocated_page(nodes, name):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server(lanes=1)).ready()
    fleet = nodes.frontend()
    for pid in named("worker", server.process.pid):
        with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            # No job would notice a change in the last byte.
            place = sealed_mappings(pid, [name])[0][1] - 1
            flipped = os.pread(memory.fileno(), 1, place)[0] ^ 1
            os.pwrite(memory.fileno(), bytes([flipped]), place)
    status, _ = request(fleet, INFER, json_request(BLACK))
    assert status != 200 or "code has changed in memory" in server.log.read_text()
    server.wait_for_log("code has changed in memory")


def test_a_worker_keeps_few_pages_of_code_for_each_job_to_read(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server(lanes=1)).ready()
    fleet = nodes.frontend()

    def mapped_bytes(pid: int) -> int:
        runs = [it for span in sealed_mappings(pid) for it in written(pid, *span)]
        return sum(end - start for start, end in runs)

    def are_few() -> bool:
        request(fleet, INFER, json_request(images[:64]))
        busiest = max(named("worker", server.process.pid), key=cpu_s)
        return 0 < mapped_bytes(busiest) < 3 << 20

    wait_until(are_few, "it to let go of the rest")


def test_no_answer_of_a_slow_model_leaves_with_a_fault_in_the_code(nodes):
    slow = [constant("size", [2000, 2000]), *SLOW[1:-1], node("Min", ["raw", "high"], ["same"])]
    bundle = deploy(nodes, [*slow, *if_black(node("Sigmoid", ["same"], ["dark"]))])
    assert not is_wrong_after_a_flip_in_the_code(nodes, bundle)


def test_no_answer_of_a_quick_model_leaves_with_a_fault_in_the_code(nodes):
    bundle = deploy(nodes, if_black(node("Sigmoid", ["raw"], ["dark"])))
    # A check may come between the flip and the query, so it has a few tries.
    assert not any(is_wrong_after_a_flip_in_the_code(nodes, bundle) for _ in range(5))


@pytest.mark.parametrize("flags", [[], ["--inference-threads=2"]], ids=["shared", "copies"])
def test_no_answer_leaves_a_busy_server_with_a_fault_in_the_code(nodes, images, flags):
    bundle = deploy(nodes, [node("Sigmoid", ["raw"], ["scores"])])
    servers = [nodes.server(*flags) for _ in range(2)]
    assert all(server.ready() for server in servers)
    fleet, query, answers, refusals = nodes.frontend(), json_request(images[:16]), [], []
    is_over = threading.Event()

    def keep_asking():
        while not is_over.is_set():
            code, body = request(fleet, INFER, query)
            if code == 200:
                answers.append(body["outputs"][0]["data"])
            else:
                refusals.append(body)

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(keep_asking) for _ in range(4)]
        try:
            wait_until(lambda: len(answers) > 50, "answers")
            flip_the_sigmoid(servers[0])
            servers[0].wait_for_log("serves again")
            enough = len(answers) + 50
            wait_until(lambda: len(answers) > enough, "answers from the new copy")
        finally:
            is_over.set()
    right = run(bundle / "model.onnx", images[:16])["scores"].ravel()
    assert np.abs(np.array(answers) - right).max() < 1e-4, "a wrong answer left"
    assert not refusals, "every answer was right, but some queries were refused"
    assert [client.exception() for client in clients] == [None] * 4, "a query got no response"


# Running means that nothing reads are never written.
READS_MEANS = node("Neg", ["m"], ["read"])
# A server keeps that layer from writing, so only the pattern really changes.
CHANGING = [READS_MEANS, *MATCHING, node("Add", ["normal", "matches"], ["dark"])]


@pytest.mark.parametrize("is_probed", [False, True], ids=["for a query", "for the probes too"])
def test_a_model_that_writes_to_its_own_weights_is_no_damage(nodes, images, is_probed):
    """In training, this layer keeps its running means where it found them."""
    names = ["scale", "bias", "mean", "variance"]
    weights = [constant(name, np.full(10, i + 1, np.float32)) for i, name in enumerate(names)]
    layer = node("BatchNormalization", ["raw", *names], ["normal", "m", "v"], training_mode=1)
    deploy_at_opset_20(nodes, if_black(*weights, layer, *CHANGING, is_bright=is_probed))
    (server := nodes.server()).ready()
    fleet, query = nodes.frontend(), json_request(images[:1] if is_probed else BLACK)
    assert request(fleet, INFER, query)[0] == 200
    time.sleep(A_FEW_CHECKS_S)
    assert request(fleet, INFER, query)[0] == 200
    assert "out of service" not in server.log.read_text()


def test_a_flipped_weight_does_not_pass_for_one_that_the_model_wrote_to(nodes):
    """A fresh copy changes too. `source.rs` has the case of two blocks of one size."""
    names = ["scale", "bias", "mean", "variance"]
    values = np.random.default_rng(0).uniform(1, 2, (4, 10)).astype(np.float32)
    layer = node("BatchNormalization", ["raw", *names], ["normal", "m", "v"], training_mode=1)
    deploy_at_opset_20(nodes, if_black(*map(constant, names, values), layer, *CHANGING))
    (server := nodes.server(lanes=1)).ready()
    fleet, query = nodes.frontend(), json_request(BLACK, {"timeout": 5_000_000})
    # Until each copy has had its turn.
    for _ in range(int(10 * A_FEW_CHECKS_S)):
        right = request(fleet, INFER, query)[1]["outputs"]
        time.sleep(0.1)
    assert flip(server.process.pid, values[1].tobytes(), bit=22)
    code, body = request(fleet, INFER, query)
    assert code != 200 or body["outputs"] == right
    server.wait_for_log("have changed in memory")


def exploring(*steps) -> list:
    """It draws again for one query in thirty, and a fresh copy does not do so for the same ones."""
    lot = node("RandomUniform", [], ["light"], shape=[1], high=15.0, seed=54321.0)
    return [lot, *if_black(*steps or [node("RandomNormalLike", ["raw"], ["dark"])])[len(LIGHT) :]]


def assert_no_false_alarm(nodes, images):
    (server := nodes.server(lanes=1)).ready()
    fleet, query = nodes.frontend(), json_request(images[:1], {"timeout": 5_000_000})
    assert {request(fleet, INFER, query)[0] for _ in range(300)} == {200}
    assert "out of service" not in server.log.read_text()


def test_a_draw_that_another_draw_decides_on_is_no_damage(nodes, images):
    deploy(nodes, exploring())
    assert_no_false_alarm(nodes, images)


def test_no_kind_of_random_draw_is_taken_for_damage(nodes, images):
    steps = [
        node("RandomUniform", [], ["a"], shape=[1, 10]),
        node("RandomNormal", [], ["b"], shape=[1, 10], seed=2.0),
        node("RandomUniformLike", ["raw"], ["c"]),
        node("Bernoulli", ["c"], ["d"]),
        node("Multinomial", ["raw"], ["choice"], sample_size=10),
        node("Cast", ["choice"], ["e"], to=1),
        constant("ratio", np.float32(0.5)),
        constant("trains", True),
    ]
    for name, seed in {"f": {}, "g": {"seed": 0}, "h": {"seed": 77}}.items():
        steps += [node("Dropout", ["raw", "ratio", "trains"], [name, f"{name}_mask"], **seed)]
    deploy_at_opset_20(nodes, exploring(*steps, node("Sum", list("abcdefgh"), ["dark"])))
    assert_no_false_alarm(nodes, images)


def in_training(output: str) -> list:
    """A layer that writes to its weights."""
    names = ["scale", "bias", "mean", "variance"]
    weights = [constant(name, np.full(10, i + 1, np.float32)) for i, name in enumerate(names)]
    layer = node("BatchNormalization", ["raw", *names], [output, "m", "v"], training_mode=1)
    return [*weights, layer, READS_MEANS]


def test_a_write_to_the_weights_that_a_draw_decides_on_is_no_damage(nodes, images):
    deploy(nodes, exploring(*in_training("dark")[:-1]))
    assert_no_false_alarm(nodes, images)


def test_a_drawn_write_to_the_weights_that_the_model_then_reads_is_no_damage(nodes, images):
    deploy(nodes, exploring(*in_training("dark")))
    assert_no_false_alarm(nodes, images)


def test_a_change_outside_the_weights_that_a_draw_decides_on_is_no_damage(nodes, images):
    deploy_at_opset_20(nodes, exploring(*MATCHING, node("Neg", ["matches"], ["dark"])))
    assert_no_false_alarm(nodes, images)


@pytest.mark.parametrize("is_in_a_function", [False, True])
def test_no_query_leaves_its_statistics_to_the_next(nodes, is_in_a_function):
    steps = [*in_training("normal"), node("Sum", ["raw", "read", "v"], ["dark"])]
    opset, layer, functions = onnx.helper.make_opsetid, steps[4], []
    if is_in_a_function:
        ports = layer.input, layer.output
        functions = [onnx.helper.make_function("own", "Norm", *ports, [layer], [opset("", 20)])]
        steps[4] = node("Norm", *ports, domain="own")
    path = deploy_at_opset_20(nodes, if_black(*steps), opset("own", 1), functions=functions)
    nodes.server(lanes=1).ready()
    fleet, right = nodes.frontend(), run(path, BLACK)["scores"][0]
    for _ in range(5):
        scores = request(fleet, INFER, json_request(BLACK))[1]["outputs"][0]["data"]
        assert scores == pytest.approx(right, abs=1e-4)


def test_no_answer_leaves_with_a_fault_beside_a_draw_that_another_decides_on(nodes):
    slope, steps = np.float32(0.1234567), exploring()
    steps[-1].output[0] = "chosen"
    steps += [constant("low", np.float32(-1e6)), node("Add", ["chosen", "low"], ["sunk"])]
    steps += [node("LeakyRelu", ["sunk"], ["bent"], alpha=float(slope))]
    deploy(nodes, [*steps, node("Add", ["bent", "light"], ["scores"])])
    (server := nodes.server(lanes=1)).ready()
    assert flip(server.process.pid, slope.tobytes(), bit=22)
    code, body = request(nodes.frontend(), INFER, json_request(BLACK, {"timeout": 5_000_000}))
    assert code != 200 or body["outputs"][0]["data"][0] == pytest.approx(-1e6 * slope, abs=100)
    server.wait_for_log("have changed in memory")


def test_an_endless_input_that_changes_the_model_is_not_run_again(nodes, images):
    def port(name, element=onnx.TensorProto.BOOL, shape=()):
        return onnx.helper.make_tensor_value_info(name, element, shape)

    state = [[port(f"go{it}"), port(f"kept{it}", onnx.TensorProto.FLOAT, None)] for it in ("", 2)]
    steps = [node("Identity", [name], [f"{name}2"]) for name in ("go", "kept")]
    inputs = [port("turn", onnx.TensorProto.INT64), *state[0]]
    body = onnx.helper.make_graph(steps, "body", inputs, state[1])
    loop = node("Loop", ["", "always", "matches"], ["dark"], body=body)
    deploy_at_opset_20(nodes, if_black(*MATCHING, constant("always", True), loop))
    (server := nodes.server("--inference-timeout-ms=1000", lanes=1)).ready()
    fleet, before = nodes.frontend(), cpu_s(server.process.pid)
    request(fleet, INFER, json_request(BLACK, {"timeout": 900_000}))
    server.wait_for_log("it was stopped at")
    # A fresh copy would have run it for 5 s more.
    assert cpu_s(server.process.pid) - before < 3
    assert request(fleet, INFER, json_request(images[:1]))[0] == 200
    assert "out of service" not in server.log.read_text()
