"""A version that was withdrawn stops answering, and none is promoted without fresh evidence."""

import ctypes
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, PATIENCE_S, SECOND, copy_of, digest_of, wait_until
from linear_bundle import Linear
from test_commands import PHOTO, models
from test_trials import failing_on_trousers
from variants import ending_in, node


def answer(fleet, images) -> str:
    """The version that answered, or the reason for the refusal."""
    reply = request(fleet, INFER, json_request(images))[1]
    return reply.get("model_version") or reply["reason"]


def drop_interface(path):
    """Leaves a model's record as a release with no interfaces or checksums wrote it."""
    record = json.loads(path.read_text().replace('"interface"', '"dropped"'))
    del record["checksum"]
    path.write_text("\n" + json.dumps(record))


def distant_frontend(nodes):
    """It reaches the store by a link of its own, which `cut_off` takes away."""
    (nodes.folder / "link").symlink_to("store")
    return nodes.frontend(flags=[f"--store={nodes.folder}/link"])


@contextmanager
def cut_off(nodes):
    (nodes.folder / "link").unlink()
    (nodes.folder / "link").touch()
    yield
    (nodes.folder / "link").unlink()
    (nodes.folder / "link").symlink_to("store")


def test_a_frontend_that_is_cut_off_stops_serving_a_version_that_was_rolled_back(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    fleet = distant_frontend(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with cut_off(nodes):
        assert answer(fleet, images[:1]) == "2"
        nodes.run("rollout", "rollback")
        wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the frontend to catch up")


def test_it_stops_on_the_order_alone_though_the_rollback_takes_no_step(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    fleet = distant_frontend(nodes)
    nodes.run("rollout", "start", "2", "--hold-s=0")
    with cut_off(nodes):
        nodes.run("rollout", "rollback", "--detach")
        wait_until(lambda: answer(fleet, images[:1]) == "unavailable", "a refusal")
        assert models(nodes)[0]["rollout"]["phase"] == "loading"
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the frontend to catch up")


def test_a_frontend_that_cannot_fetch_the_old_version_does_not_stay_on_the_bad_one(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    able = nodes.frontend()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    unable = nodes.frontend(flags=[f"--cache={nodes.folder}/empty"])
    (nodes.folder / "store/bundles").rename(nodes.folder / "unmounted")
    # Each of its two steps waits 20 s for that frontend.
    rollback = nodes.start("rollout", "rollback")
    rollback.wait_for_log("promoting")
    assert rollback.process.wait(PATIENCE_S) == 0
    assert answer(able, images[:1]) == "1"
    wait_until(lambda: answer(unable, images[:1]) == "unavailable", "a refusal")
    assert request(unable, "/v2/models/fashion", method="GET")[0] == 503


def test_nor_does_it_once_the_bad_one_is_mirrored(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    (nodes.folder / "link").symlink_to("store")
    flags = [f"--store={nodes.folder}/link", f"--cache={nodes.folder}/empty"]
    unable = nodes.frontend(flags=flags)
    with cut_off(nodes):
        wait_until(lambda: "frontends 0" in nodes.run("status").stdout, "its lease to end")
        nodes.run("rollout", "rollback")
        nodes.run("rollout", "start", "2", "--mirror", "--detach")
        shutil.rmtree(nodes.folder / "store/bundles" / digest_of(DEMO_BUNDLE))
    wait_until(lambda: request(unable, "/v2/models/fashion", method="GET")[0] == 503, "a refusal")
    assert answer(unable, images[:1]) == "unavailable"


def test_a_rollback_after_a_fix_that_failed_is_not_said_to_be_done(nodes, tmp_path):
    fix = copy_of(SECOND, tmp_path / "fix", version="3")
    for bundle in [DEMO_BUNDLE, SECOND, fix]:
        nodes.run("deploy", bundle)
    shutil.rmtree(nodes.folder / "store/bundles" / digest_of(fix))
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    assert nodes.run("rollout", "start", "3", check=False).returncode
    refused = nodes.run("rollout", "rollback", check=False)
    assert refused.returncode and "version `2` is still serving" in refused.stderr
    assert "--hold-s 0` with one of: 1" in refused.stderr


def test_undeploy_moves_no_traffic_to_a_version_with_other_tensors(nodes, tmp_path):
    linear = Linear("UINT8", "CHW", "N").write(tmp_path / "linear")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", copy_of(linear, tmp_path / "other", model="fashion", version="9"))
    nodes.server().ready()
    assert "--new-tensors" in nodes.run("undeploy", "fashion/1", "--force", check=False).stderr
    assert models(nodes)[0]["current"] == "1"


def without_photos(folder: Path) -> Path:
    manifest = json.loads((SECOND / "manifest.json").read_text())
    return copy_of(SECOND, folder, input=manifest["input"] | {"tensors_only": True})


@pytest.mark.parametrize("has_older_record", [False, True])
def test_a_version_must_take_and_give_all_that_the_old_one_did(nodes, tmp_path, has_older_record):
    scores = node("Identity", ["raw"], ["scores"])
    for version, outputs in [("1", ["scores", "raw"]), ("2", ["scores"])]:
        model = ending_in(tmp_path / f"{version}.onnx", [scores], outputs)
        names = ["--name=bare", f"--version={version}", "--output=scores", "--form=logits"]
        nodes.run("deploy", model, *names)
    for bundle in [DEMO_BUNDLE, without_photos(tmp_path / "blind")]:
        nodes.run("deploy", bundle)
    if has_older_record:
        for record in nodes.folder.glob("store/models/*"):
            drop_interface(record)

    for model, lack in [("bare", "does not give the output raw"), ("fashion", "not take photos")]:
        start = ["rollout", "start", "2", f"--model={model}", "--detach"]
        assert lack in nodes.run(*start, check=False).stderr


@pytest.mark.parametrize(
    "part, change, lack",
    [
        ("input", {"channels": "bgr"}, "take colours in the order rgb"),
        ("input", {"std": [2.0]}, "take pixels scaled by"),
        ("output", {"form": "probabilities"}, "give its scores as logits"),
    ],
)
def test_nor_may_the_same_tensors_mean_something_else(nodes, tmp_path, part, change, lack):
    first = Linear("FP32", "CHW", "N").write(tmp_path / "first")
    changed = {part: json.loads((first / "manifest.json").read_text())[part] | change}
    nodes.run("deploy", first)
    nodes.run("deploy", copy_of(first, tmp_path / "second", version="2", **changed))
    assert lack in nodes.run("rollout", "start", "2", "--detach", check=False).stderr
    nodes.run("rollout", "start", "2", "--detach", "--new-tensors")


def test_a_shorter_list_of_what_a_version_offers_is_not_gone_by(nodes):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    record = json.loads((path := nodes.folder / "store/models/fashion").read_text())
    del record["checksum"]
    second = record["versions"]["2"]
    offers = second.pop("interface", None) or second["offers"]
    second["offers"] = [it for it in offers if not it.startswith("give its scores")]
    path.write_text("\n" + json.dumps(record))
    nodes.run("rollout", "start", "2", "--detach")


def test_a_canary_that_turns_requests_away_rolls_back(nodes, tmp_path):
    for bundle in [DEMO_BUNDLE, without_photos(tmp_path / "blind")]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    fleet = nodes.frontend()
    rollout = nodes.start("rollout", "start", "2", "--new-tensors", "--canary=0.5", "--hold-s=20")
    while rollout.process.poll() is None:
        request(fleet, "/classify", PHOTO)
    assert "rolled back 2 -> 1: the canary missed" in rollout.log.read_text()


def test_a_busy_store_does_not_put_off_a_canarys_review(nodes, images, tmp_path):
    for bundle in [DEMO_BUNDLE, failing_on_trousers(tmp_path / "failing")]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    fleet = nodes.frontend()
    nodes.run("rollout", "start", "3", "--canary=0.5", "--manual")
    deadlines = iter(range(1, 60_000))

    def is_rolled_back():
        setting = f"--default-deadline-ms={next(deadlines)}"
        nodes.run("configure", "other", "--before-deploy", setting)
        answer(fleet, images[:40])
        return not models(nodes)[0]["rollout"]

    wait_until(is_rolled_back, "the rollback")
    assert models(nodes)[0]["current"] == "1"


def test_a_canary_is_not_promoted_while_its_frontend_is_cut_off(nodes, images, tmp_path):
    for bundle in [DEMO_BUNDLE, failing_on_trousers(tmp_path / "failing")]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    fleet = distant_frontend(nodes)
    nodes.run("rollout", "start", "3", "--canary=0.5", "--manual")
    with cut_off(nodes):
        assert {answer(fleet, images[:40]) for _ in range(80)} == {"1", "model_failed"}
        promotion = nodes.start("rollout", "promote")
        # The command sees that the frontend's lease has ended, and has had its chance to go on.
        promotion.wait_for_log("frontends 0/0")
    assert promotion.process.wait(PATIENCE_S) and models(nodes)[0]["current"] == "1"


def test_a_mirror_whose_counts_were_lost_is_promoted_only_by_force(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    ports = ["--http=127.0.0.1:0", "--grpc=127.0.0.1:0"]
    (first := nodes.start("frontend", *ports, "--name=only")).ready()
    nodes.run("rollout", "start", "2", "--mirror=1")
    first.process.kill()
    fleet = nodes.frontend(flags=["--name=only"])
    for order in [["promote"], ["canary", "1"]]:
        assert "too few to tell" in nodes.run("rollout", *order, check=False).stderr

    def is_promoted():
        answer(fleet, images[:40])
        return nodes.run("rollout", "promote", check=False).returncode == 0

    wait_until(is_promoted, "new counts to do")


def test_a_move_does_not_strand_a_frontend_that_is_cut_off(nodes, images):
    nodes.run("configure", "fashion", "--before-deploy", "--place-on=old")
    nodes.run("deploy", DEMO_BUNDLE)
    assert all(nodes.server(f"--label={label}").ready() for label in ["old", "new"])
    fleet, other = distant_frontend(nodes), nodes.frontend()
    with cut_off(nodes):
        nodes.run("configure", "fashion", "--place-on=new")
        assert answer(other, images[:1]) == "1"
        assert {answer(fleet, images[:1]) for _ in range(20)} == {"1"}


def test_a_rollout_leaves_an_open_request_its_version(nodes, images):
    """Its job is sent again, after the servers would have let the old version go."""
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    (doomed := nodes.server("--inject-median-ms=40000")).ready()
    fleet = nodes.frontend(policy="auto", deadline_ms=55_000)
    with ThreadPoolExecutor() as pool:
        sent = pool.submit(request, fleet, INFER, json_request(images[:1], {"exact_only": True}))
        nodes.server().ready()
        rollout = nodes.start("rollout", "start", "2", "--hold-s=0")
        ends = ["promoting", "rolled out"]
        wait_until(lambda: any(it in nodes.run("status").stdout for it in ends), "the promotion")
        # Twice the time for which servers keep a version that has ended.
        time.sleep(4)
        doomed.process.kill()
        assert sent.result()[0] == 200
    assert rollout.process.wait(PATIENCE_S) == 0


@contextmanager
def held_up(pid: int, name: str):
    """Stops the process's one thread of that name."""
    [thread] = (it for it in Path(f"/proc/{pid}/task").iterdir() if name_of(it) == name)
    seize, interrupt, detach = 0x4206, 0x4207, 17

    def trace(order: int):
        if ctypes.CDLL(None).ptrace(order, int(thread.name), None, None):
            pytest.skip("threads cannot be traced here")

    trace(seize)
    trace(interrupt)
    try:
        wait_until(lambda: ") t " in (thread / "stat").read_text(), "the thread to stop")
        yield
    finally:
        trace(detach)


def name_of(thread: Path) -> str:
    """Nothing, if it has just ended."""
    with suppress(OSError):
        return (thread / "comm").read_text().strip()
    return ""


def test_a_rollout_leaves_its_version_to_a_request_that_is_still_being_parsed(nodes, images):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    fleet = nodes.frontend(deadline_ms=55_000, flags=["--decode-threads=1"])
    # A batch of this size is parsed by a worker.
    assert answer(fleet, images[:20]) == "1"
    with ThreadPoolExecutor() as pool:
        with held_up(*fleet.pids("frontends"), "tensor"):
            sent = pool.submit(answer, fleet, images[:20])
            rollout = nodes.start("rollout", "start", "2", "--hold-s=0")
            ends = ["promoting", "rolled out"]
            wait_until(lambda: any(it in rollout.log.read_text() for it in ends), "the promotion")
            time.sleep(4)
        assert sent.result() in ["1", "2"]
    assert rollout.process.wait(PATIENCE_S) == 0


def test_a_start_that_is_refused_abandons_no_rollout(nodes, tmp_path):
    blind = copy_of(without_photos(tmp_path / "blind"), tmp_path / "third", version="3")
    for bundle in [DEMO_BUNDLE, SECOND, blind]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--manual")
    assert "not take photos" in nodes.run("rollout", "start", "3", "--replace", check=False).stderr
    assert models(nodes)[0]["rollout"]


@pytest.mark.parametrize("order", [["promote"], ["start", "2", "--replace"]])
def test_an_order_to_promote_fails_if_the_canary_is_held_after_all(nodes, order):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.run("rollout", "start", "2", "--manual", "--detach")
    (command := nodes.start("rollout", *order)).wait_for_log("loading")
    nodes.run("rollout", "canary", "0.5", "--detach")
    nodes.server().ready()
    assert command.process.wait(PATIENCE_S) and "is held" in command.log.read_text()


def test_undeploy_checks_the_version_that_takes_over_once_a_rollback_has_ended(nodes, tmp_path):
    abandoned = copy_of(SECOND, tmp_path / "abandoned", version="0")
    for bundle in [DEMO_BUNDLE, abandoned, without_photos(tmp_path / "blind")]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    nodes.run("rollout", "start", "0", "--manual")
    nodes.run("rollout", "rollback", "--detach")
    # As an older release leaves it.
    record = nodes.folder / "store/models/fashion"
    drop_interface(record)
    assert "not take photos" in nodes.run("undeploy", "fashion/1", "--force", check=False).stderr
