"""A job that changes its model is run again in a fresh copy, and that run is watched too."""

from clients import INFER, json_request, request
from fleets import wait_until
from processes import cpu_s
from test_known_answers import server_on
from test_seals import BLACK, MATCHING, deploy_at_opset_20, if_black
from test_worker_probes import arc_tangent_that
from variants import node

CHANGING = [*MATCHING, node("Atan", ["light"], ["angle"])]
CHANGING += [node("Add", ["matches", "angle"], ["dark"])]
HANGS_FROM_THE_SECOND = 'if (symlink("x", strcat(path, "/ran"))) for (volatile int on = 1; on;);'


def server_that_hangs_in_a_fresh_copy(nodes, *flags):
    """Only its first arc tangent ends, so the run that repeats that one does not."""
    library = arc_tangent_that(HANGS_FROM_THE_SECOND, nodes.folder)
    (server := server_on(nodes, library, "--lanes=1", *flags)).ready()
    assert not (nodes.folder / "ran").is_symlink()
    return server


def test_a_query_that_hangs_only_in_the_fresh_copy_is_stopped(nodes, images):
    deploy_at_opset_20(nodes, if_black(*CHANGING))
    server = server_that_hangs_in_a_fresh_copy(nodes, "--inference-timeout-ms=1000")
    fleet = nodes.frontend()
    assert request(fleet, INFER, json_request(BLACK, {"timeout": 5_000_000}))[0] != 200
    server.wait_for_log("it was stopped at")
    assert request(fleet, INFER, json_request(images[:1]))[0] == 200


def test_a_probe_that_hangs_in_its_fresh_copy_holds_up_no_query(nodes):
    deploy_at_opset_20(nodes, if_black(*MATCHING, node("Neg", ["matches"], ["dark"])))
    server = server_that_hangs_in_a_fresh_copy(nodes)
    fleet, pid = nodes.frontend(), server.process.pid
    # Only the later probes, whose stripes are wide, have no black pixel.
    steps = if_black(*CHANGING, is_bright=True)
    steps[1] = node("ReduceMin", ["pixels"], ["light"], keepdims=0)
    deploy_at_opset_20(nodes, steps, name="hanging", flags=["--no-known-answers"])
    wait_until((nodes.folder / "ran").is_symlink, "that probe")
    before = cpu_s(pid)
    wait_until(lambda: cpu_s(pid) > before + 2, "a hang")
    assert request(fleet, INFER, json_request(BLACK))[0] == 200
