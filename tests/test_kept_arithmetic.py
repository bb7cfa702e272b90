"""Only a command that names a version's arithmetic changes it."""

import json

import numpy as np
import pytest

import processors
from direct import run_directly
from fleets import TAILCUT, wait_until
from nodes import ANY_PORT
from open_bugs import final_check, open_bug
from test_kernels import Network
from test_known_answers import on, scores
from test_lost_orders import on_empty_etcd
from test_mixed_processors import another_release, one_answer, steep_in_the_dark
from test_optimised_once import FLAGS, only_answer
from test_upgrade import RELEASE_0_6
from wrong_servers import start, status, stop


@pytest.fixture
def model(nodes):
    return steep_in_the_dark(nodes.folder / "fashion.onnx")


def stored_answers(nodes) -> set[str]:
    return {it.name for it in nodes.folder.glob("store/bundles/*/answers-*")}


@pytest.mark.parametrize("flags", [[], ["--compute-as=sse"]], ids=["no flag", "the same flag"])
def test_deploying_again_keeps_the_answers_of_a_version_that_no_server_has(nodes, model, flags):
    on(nodes, processors.SSE)
    nodes.run("deploy", model, "--compute-as=sse")
    before = stored_answers(nodes)
    assert not nodes.start("deploy", model, *flags, **on(nodes, processors.AVX2)).process.wait()
    assert stored_answers(nodes) == before


def test_deploy_refuses_a_processor_that_it_would_drop(nodes, model):
    refused = nodes.run("deploy", model, "--compute-as=sse", "--no-known-answers", check=False)
    assert refused.returncode and "--compute-as" in refused.stderr
    nodes.run("deploy", model)
    refused = nodes.run("deploy", model, "--compute-as=sse", check=False)
    assert refused.returncode and "record-answers fashion/1 --compute-as sse" in refused.stderr


@pytest.mark.parametrize("deployer", [TAILCUT, RELEASE_0_6], ids=["this", "0.6"])
def test_new_answers_keep_the_processor_until_another_is_named(nodes, images, model, deployer):
    older = on(nodes, processors.SSE)
    nodes.run("deploy", model, "--compute-as=sse", program=deployer)
    newer, frontend = start(nodes, "newer"), nodes.frontend()
    before = one_answer(frontend, [newer], images // 32)
    nodes.run("record-answers", "fashion")
    stop(newer)
    late = start(nodes, "older", **older)
    assert one_answer(frontend, [late], images // 32) == before
    stop(late)
    newer = start(nodes, "newer")
    nodes.run("record-answers", "fashion", "--compute-as=servers")
    wait_until(lambda: newer.log.read_text().count("loaded version") == 2, "a second load")
    assert one_answer(frontend, [newer], images // 32) != before


def precedent(nodes):
    [stored] = nodes.folder.glob("store/reports/*precedent*")
    return stored


def second_copies(nodes):
    return list(nodes.folder.glob("store/bundles/*/precedent-*"))


def write_draft(nodes, **draft):
    """As before any precedent was set. A value's first line names its lease, and this has none."""
    for copy in second_copies(nodes):
        copy.unlink()
    precedent(nodes).write_text("\n" + json.dumps(draft))


def test_a_damaged_precedent_is_written_again_and_moves_no_server(nodes, model):
    nodes.run("deploy", model)
    server = start(nodes, "m")
    whole = precedent(nodes).read_text()
    precedent(nodes).write_text(whole.replace('"architecture":"', '"architecture":"y'))
    wait_until(lambda: precedent(nodes).read_text() == whole, "the precedent to be mended")
    assert server.log.read_text().count("loaded version") == 1


def test_a_server_takes_over_from_one_that_ended_while_it_chose_the_precedent(nodes, model):
    nodes.run("deploy", model)
    stop(start(nodes, "first"))
    write_draft(nodes, proposal=None, turn=7)
    start(nodes, "second")
    assert "processor" in json.loads(precedent(nodes).read_text())


def test_servers_follow_the_proposal_that_another_has_read_from_the_fleet(nodes, model):
    """No server has its processor, so one that read the fleet for itself would not try it."""
    nodes.run("deploy", model)
    stop(start(nodes, "first", **on(nodes, processors.SSE)))
    proposal = json.loads(precedent(nodes).read_text())
    write_draft(nodes, proposal=proposal, turn=None)
    assert "is computed as on SSE" in start(nodes, "second").log.read_text()
    # It read the fleet before it set the precedent, and found that the older server had gone.
    wait_until(lambda: "computed as" not in str(status(nodes)["warnings"]), "its own processor")
    assert json.loads(precedent(nodes).read_text())["processor"] != proposal["processor"]


def test_the_advice_for_other_libraries_covers_the_version_of_a_rollback_too(nodes, model):
    nodes.run("deploy", model)
    start(nodes, "usual")
    odd = nodes.start("server", f"--listen={ANY_PORT}", **another_release(nodes))
    odd.wait_for_log("or run `tailcut record-answers fashion` on")


def test_new_answers_end_a_precedent_though_they_have_the_same_bits(nodes, model):
    nodes.run("deploy", model)
    odd = another_release(nodes)
    stop(start(nodes, "odd", **odd))
    nodes.run("record-answers", "fashion")
    assert start(nodes, "usual").ready()


def test_a_precedent_of_release_0_6_holds_for_this_one(nodes, images, model):
    nodes.run("deploy", model, "--no-known-answers", program=RELEASE_0_6)
    old, frontend = (
        start(nodes, "m", program=RELEASE_0_6, **on(nodes, processors.SSE)),
        nodes.frontend(),
    )
    before = one_answer(frontend, [old], images // 32)
    stop(old)
    assert one_answer(frontend, [start(nodes, "m")], images // 32) == before


def shared_among_threads(path):
    """Threads add its convolution's products in another order, and no probe reaches that."""
    net = Network(9, 9)
    gated = net.add("Relu", net.add("Sub", "image", np.float32(2.5)))
    wide = net.conv_by(gated, net.weights(130, 3, 1, 1), np.zeros(130, "f"), 1, 1)
    x = net.conv_by(wide, net.weights(30, 130, 3, 3), np.zeros(30, "f"), 1, 1, pads=[0] * 4)
    return net.save(path, net.add("ReduceMax", x, axes=[2, 3]))


def test_all_servers_of_a_version_use_the_same_number_of_threads(nodes):
    images = np.float32(np.random.default_rng(0).uniform(0, 6, [5, 3, 9, 9]))
    first, frontend = start(nodes, "one"), nodes.frontend()
    nodes.run("deploy", path := shared_among_threads(nodes.folder / "net.onnx"), *FLAGS)
    second = start(nodes, "two", None, "--inference-threads=2")
    answer = only_answer(frontend, [first, second], images)
    assert np.array_equal(answer, run_directly(path, images))
    assert "as with `--inference-threads 1`" in second.log.read_text()

    stop(first)
    nodes.run("record-answers", "net")
    wait_until(lambda: second.log.read_text().count("loaded version") == 2, "a second load")
    wait_until(lambda: "inference-threads" not in str(status(nodes)["warnings"]), "its own threads")
    only_answer(frontend, [second, third := start(nodes, "three")], images)
    assert "as with `--inference-threads 2`" in third.log.read_text()


@pytest.mark.parametrize("cut_off", ["the server", "both"])
def test_a_server_that_is_cut_off_gives_no_scores_that_record_answers_replaced(
    nodes, images, model, cut_off
):
    on(nodes, processors.SSE)
    nodes.run("deploy", model)
    (link := nodes.folder / "link").symlink_to(nodes.folder / "store")
    server = start(nodes, "m", TAILCUT_STORE=str(link))
    frontend = nodes.frontend(flags=[f"--store={link}"] * (cut_off == "both"))
    before = one_answer(frontend, [server], images // 32)
    link.unlink()
    link.touch()
    nodes.run("record-answers", "fashion", "--compute-as=sse")
    assert scores(frontend, images[:100] // 32) is None
    link.unlink()
    link.symlink_to(nodes.folder / "store")
    assert one_answer(frontend, [server], images // 32) != before


def test_a_lost_precedent_changes_no_score(nodes, images, model):
    older = on(nodes, processors.SSE)
    nodes.run("deploy", model)
    first, frontend = start(nodes, "older", **older), nodes.frontend()
    before = one_answer(frontend, [first], images // 32)
    wait_until(lambda: second_copies(nodes), "its second copy")
    stop(first)
    precedent(nodes).unlink()
    assert one_answer(frontend, [start(nodes, "newer")], images // 32) == before


def test_sync_keeps_a_precedent_for_servers_that_do_not_copy_it(nodes, images, model):
    on_empty_etcd(nodes)
    older, bundles = on(nodes, processors.SSE), f"--bundle-store={nodes.folder}/bundles"
    nodes.run("deploy", model, bundles)
    first, frontend = start(nodes, "older", program=RELEASE_0_6, **older), nodes.frontend()
    before = one_answer(frontend, [first], images // 32)
    nodes.run("sync")
    stop(first)
    nodes.etcd.lose_data()
    nodes.run("sync", bundles)
    assert one_answer(frontend, [start(nodes, "newer")], images // 32) == before


def test_a_bundle_folder_that_is_not_mounted_does_not_pass_for_no_precedent(nodes, images, model):
    older = on(nodes, processors.SSE)
    nodes.run("deploy", model)
    first, frontend = start(nodes, "older", **older), nodes.frontend()
    before = one_answer(frontend, [first], images // 32)
    wait_until(lambda: second_copies(nodes), "its second copy")
    stop(first)
    precedent(nodes).unlink()
    bundles, away = nodes.folder / "store/bundles", nodes.folder / "away"
    bundles.rename(away)
    bundles.mkdir()
    newer = nodes.start("server", f"--listen={ANY_PORT}", "--lanes=2")
    ends = ["loaded version", "its bundle is not there"]
    wait_until(lambda: any(it in newer.log.read_text() for it in ends), "a load from the cache")
    away.rename(bundles)
    newer.ready()
    assert one_answer(frontend, [newer], images // 32) == before


@pytest.mark.parametrize("is_lost_first", [False, True])
def test_the_second_copy_of_a_precedent_moves_with_its_bundle(nodes, images, model, is_lost_first):
    older = on(nodes, processors.SSE)
    nodes.run("deploy", model)
    first, frontend = start(nodes, "older", **older), nodes.frontend()
    before = one_answer(frontend, [first], images // 32)
    wait_until(lambda: second_copies(nodes), "its second copy")
    stop(first)
    held = precedent(nodes)
    if is_lost_first:
        held.unlink()
    nodes.run("deploy", model, f"--bundle-store={nodes.folder}/moved")
    held.unlink(missing_ok=True)
    assert one_answer(frontend, [start(nodes, "newer")], images // 32) == before


def test_a_bundle_store_that_is_moved_whole_keeps_the_known_answers(nodes, images, model):
    on(nodes, processors.SSE)
    nodes.run("deploy", model, "--compute-as=sse")
    first, frontend = start(nodes, "newer"), nodes.frontend()
    before = one_answer(frontend, [first], images // 32)
    moved = (nodes.folder / "store/bundles").rename(nodes.folder / "moved")
    said = nodes.run("deploy", model, f"--bundle-store={moved}").stderr
    stop(first)
    assert one_answer(frontend, [start(nodes, "newer")], images // 32) == before
    assert "are lost" not in said


@open_bug("a version is tied to its libraries even if no server has them any more")
def test_a_fleet_that_restarts_with_another_runtime_serves_again(nodes, model):
    nodes.run("deploy", model)
    stop(start(nodes, "m"))
    log = nodes.start("server", f"--listen={ANY_PORT}", **another_release(nodes)).log.read_text
    wait_until(lambda: "cannot load" in log() or "loaded version" in log(), "its load to end")
    final_check("loaded version" in log(), log())


@pytest.mark.parametrize("command", ["record-answers", "deploy"])
def test_a_version_keeps_its_processor_though_its_answers_are_lost(nodes, images, model, command):
    on(nodes, processors.SSE)
    nodes.run("deploy", model, "--compute-as=sse")
    first, frontend = start(nodes, "first"), nodes.frontend()
    before = one_answer(frontend, [first], images // 32)
    stop(first)
    for it in nodes.folder.glob("store/bundles/*/answers-*"):
        it.unlink()
    nodes.run(command, model if command == "deploy" else "fashion")
    assert one_answer(frontend, [start(nodes, "second")], images // 32) == before


def test_a_server_follows_the_second_copy_of_a_precedent_while_the_store_is_down(nodes, model):
    nodes.run("deploy", model, f"--bundle-store={nodes.folder}/bundles")
    first = start(nodes, "older", **on(nodes, processors.SSE))
    wait_until(lambda: list(nodes.folder.glob("bundles/*/precedent-*")), "its second copy")
    stop(first)
    # As if it were set only after the next server has looked.
    precedent(nodes).unlink()
    away = (nodes.folder / "bundles").rename(nodes.folder / "away")
    (link := nodes.folder / "link").symlink_to(nodes.folder / "store")
    flags = [f"--listen={ANY_PORT}", "--lanes=1", f"--cache={nodes.folder}/empty"]
    (newer := nodes.start("server", *flags, TAILCUT_STORE=str(link))).wait_for_log("cannot load")
    link.unlink()
    link.touch()
    away.rename(nodes.folder / "bundles")
    newer.wait_for_log("loaded version")
    assert "is computed as on" in newer.log.read_text()
