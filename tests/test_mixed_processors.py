"""One version gives one exact answer, though the fleet's processors round differently in int8."""

import numpy as np
import pytest

import processors
from fleets import DEMO_BUNDLE, wait_until
from test_known_answers import in_int8, scores, server_on
from wrong_servers import frontend_metric, runs, wait_for_links


def distinct_answers(frontend, images) -> int:
    return len({np.float32(scores(frontend, images[:100])).tobytes() for _ in range(10)})


def test_only_the_commonest_kind_serves_a_model_in_int8(nodes, images):
    nodes.run("deploy", in_int8(nodes.folder / "fashion.onnx", images))
    common = [server_on(nodes, processors.SSE) for _ in range(2)]
    rare = server_on(nodes, processors.AVX2, "--name=rare")
    assert all(server.ready() for server in [*common, rare])
    wait_for_links(frontend := nodes.frontend(), 3)
    assert scores(frontend, images[:1]) and distinct_answers(frontend, images) == 1
    assert runs(rare) == 0

    for server in common:
        server.process.kill()
    wait_until(lambda: scores(frontend, images[:1]), "the kind that is left to serve")
    assert frontend_metric(frontend, "tailcut_servers") == 3, "it waited to forget the dead"


@pytest.mark.parametrize("is_int8", [False, True], ids=["floats", "int8 with a tolerance"])
def test_every_kind_serves_where_they_agree_or_may_differ(nodes, images, is_int8):
    nodes.run("deploy", in_int8(nodes.folder / "fashion.onnx", images) if is_int8 else DEMO_BUNDLE)
    flags = ["--lanes=2"] + ["--tolerance=0.5"] * is_int8
    kinds = [processors.SSE, processors.SSE, processors.AVX2]
    servers = [server_on(nodes, kind, *flags) for kind in kinds]
    assert all(server.ready() for server in servers)
    frontend = nodes.frontend()
    wait_until(lambda: scores(frontend, images[:100]) and all(map(runs, servers)), "all to serve")
