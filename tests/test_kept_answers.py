"""Known answers outlast another `deploy` and an upgrade, though inputs are aligned."""

import numpy as np
import onnx
import pytest
from onnx import TensorProto, helper

import processors
from clients import INFER, request
from fleets import DEMO_BUNDLE, TAILCUT, wait_until
from nodes import ANY_PORT
from test_known_answers import MISSES, server_on
from test_self_checks import status
from test_upgrade import PREVIOUS
from variants import constant, node, run

SHAPE = [1, 28, 28]


def test_they_move_to_another_bundle_store_with_a_deploy_that_records_none(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", DEMO_BUNDLE, "--no-known-answers", f"--bundle-store={nodes.folder / 'new'}")
    server_on(nodes, processors.ROUNDING_UP).wait_for_log(MISSES)
    assert nodes.server().ready()


def deploy_a_sum(nodes, program=TAILCUT):
    """Its scores magnify the last bits of its input's sum."""
    steps = [node("ReduceSum", ["image", "axes"], ["total"]), node("Flatten", ["total"], ["sum"])]
    steps += [node("Mul", ["sum", "factors"], ["angles"]), node("Sin", ["angles"], ["scores"])]
    constants = [constant("axes", [1, 2, 3]), constant("factors", np.float32([[1024, 4096]]))]
    image = helper.make_tensor_value_info("image", TensorProto.FLOAT, ["rows", *SHAPE])
    scores = helper.make_tensor_value_info("scores", TensorProto.FLOAT, ["rows", 2])
    graph = helper.make_graph(constants + steps, "sum", [image], [scores])
    model = helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])
    onnx.save(model, path := nodes.folder / "fashion.onnx")
    nodes.run("deploy", path, "--mean=0", "--std=255", program=program)
    return path


def scores(fleet, rows: np.ndarray) -> np.ndarray:
    tensor = {"name": "image", "datatype": "FP32", "shape": rows.shape}
    code, body = request(fleet, INFER, {"inputs": [tensor | {"data": rows.ravel().tolist()}]})
    assert code == 200, body
    return np.float32(body["outputs"][0]["data"]).reshape(len(rows), -1)


def in_floats(images: np.ndarray) -> np.ndarray:
    return images.reshape(-1, *SHAPE) / np.float32(255)


def test_a_model_that_sums_its_input_answers_as_it_does_directly(nodes, images):
    model, rows = deploy_a_sum(nodes), in_floats(images[:50])
    nodes.server().ready()
    right = np.concatenate([run(model, row.copy())["scores"] for row in rows[:, None]])
    assert np.array_equal(scores(nodes.frontend(), rows), right)


@pytest.mark.parametrize("deployer", [PREVIOUS, TAILCUT], ids=["upgrade", "going back"])
def test_such_a_model_condemns_no_server_of_either_release(nodes, images, deployer):
    deploy_a_sum(nodes, deployer)
    later = TAILCUT if deployer == PREVIOUS else PREVIOUS

    def start(program):
        server = nodes.start("server", f"--listen={ANY_PORT}", "--lanes=2", program=program)
        return server.ready() and server

    servers, fleet = [start(deployer) for _ in range(3)], nodes.frontend()
    for leaving in servers[:3]:
        servers.append(start(later))
        # Enough for several spot checks.
        for _ in range(30):
            scores(fleet, in_floats(images[:100]))
        leaving.process.terminate()
        wait_until(lambda it=leaving: it.process.poll() is not None, "its exit")
    wait_until(lambda: status(nodes)[0] == 3, "three servers")
    for log in (it.log.read_text() for it in servers):
        assert "out of service" not in log and "reloading" not in log
