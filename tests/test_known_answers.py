"""A server offers a version only once it has reproduced the outputs that `deploy` stored."""

import os
import re
import signal
from pathlib import Path

import numpy as np
import pytest
from onnxruntime.quantization import CalibrationDataReader, QuantType, quantize_static

import processors
from backends.stand_in import StandIn
from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, PATIENCE_S, digest_of, wait_until
from nodes import ANY_PORT
from test_self_checks import bundle_ending_in, endless_loop, endless_operator, status
from test_uncompared import NOISY
from test_upgrade import OLDEST, PREVIOUS
from variants import as_classifier, ending_in

MISSES = "known answers on this machine"
HAS_NONE = "has no known answers"


def on(nodes, processor: str) -> dict:
    if not (environment := processors.preload(processor, nodes.folder / f"{nodes.count}.so")):
        pytest.skip("this machine cannot act as that processor")
    return environment


def server_on(nodes, processor: str, *flags):
    return nodes.start("server", f"--listen={ANY_PORT}", *flags, **on(nodes, processor))


def scores(fleet, batch) -> list | None:
    code, body = request(fleet, INFER, json_request(batch))
    return body["outputs"][0]["data"] if code == 200 else None


@pytest.mark.parametrize("sound", [0, 1], ids=["alone", "one of two"])
def test_a_server_that_is_wrong_from_its_start_answers_nothing(nodes, images, oracle, sound):
    nodes.run("deploy", DEMO_BUNDLE)
    server_on(nodes, processors.ROUNDING_UP, "--name=faulty").wait_for_log(MISSES)
    assert all(nodes.server().ready() for _ in range(sound))
    fleet = nodes.frontend(deadline_ms=20_000 if sound else 500)
    right = np.concatenate([oracle.scores(it) for it in images[:200, None]]).ravel()
    answer = scores(fleet, images[:200])
    assert np.array_equal(np.float32(answer), right) if sound else answer is None
    wait_until(lambda: MISSES in status(nodes)[1] and "faulty" in status(nodes)[1], "a warning")


def test_a_wrong_server_does_not_hold_its_backend_to_its_own_outputs(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    backend = nodes.enter_context(StandIn(DEMO_BUNDLE))
    server_on(nodes, processors.ROUNDING_UP, *backend.flags).wait_for_log(MISSES)
    assert status(nodes)[0] == 0


def test_a_version_that_a_wrong_machine_deployed_serves_once_a_sound_one_has(nodes):
    wrong = nodes.start("deploy", DEMO_BUNDLE, **on(nodes, processors.ROUNDING_UP))
    assert wrong.process.wait(PATIENCE_S) == 0
    nodes.server().wait_for_log("run `tailcut deploy` again on another")
    assert digest_of(DEMO_BUNDLE)[:12] in nodes.run("deploy", DEMO_BUNDLE).stdout
    wait_until(lambda: status(nodes)[0] == 1, "a load")


def test_a_rollout_stops_and_names_the_server_that_misses_them(nodes):
    nodes.run("deploy", DEMO_BUNDLE, "--no-known-answers")
    turning = processors.rounding_up_once(fault := nodes.folder / "fault")
    assert nodes.server().ready() and server_on(nodes, turning, "--name=bad").ready()
    fault.touch()
    nodes.frontend()
    nodes.run("deploy", DEMO_BUNDLE.with_name("2"))
    result = nodes.run("rollout", "start", "2", check=False)
    assert result.returncode and "bad could not load it" in result.stderr
    assert MISSES in result.stderr


def test_a_machine_with_no_runtime_deploys_only_when_told_to_do_without_them(nodes):
    missing = {"ORT_DYLIB_PATH": str(nodes.folder / "missing.so")}
    refused = nodes.start("deploy", DEMO_BUNDLE, **missing)
    assert refused.process.wait(PATIENCE_S) == 1
    assert all(it in refused.log.read_text() for it in ["ONNX Runtime", "`--no-known-answers`"])
    told = nodes.start("deploy", DEMO_BUNDLE, "--no-known-answers", **missing)
    assert told.process.wait(PATIENCE_S) == 0
    nodes.server().wait_for_log(HAS_NONE)


def test_up_records_them_too(fleet):
    assert list(fleet.state.glob(f"**/bundles/{digest_of(DEMO_BUNDLE)}/answers-*"))


def in_int8(path: Path, images, **options) -> Path:
    class Samples(CalibrationDataReader):
        rows = iter({"image": it} for it in images[:50, None])

        def get_next(self):
            return next(self.rows, None)

    types = {"activation_type": QuantType.QUInt8, "weight_type": QuantType.QInt8} | options
    # It writes a scratch file beside its input.
    path.write_bytes((DEMO_BUNDLE / "model.onnx").read_bytes())
    quantize_static(path, path, Samples(), per_channel=True, **types)
    return as_classifier(path)


@pytest.mark.parametrize("is_int8", [False, True], ids=["floats", "int8"])
def test_a_sound_server_of_another_class_is_not_locked_out(nodes, images, is_int8):
    servers = [nodes.server(), nodes.server(), nodes.server("--inference-threads=2")]
    servers += [server_on(nodes, it) for it in (processors.AVX2, processors.SSE)]
    assert all(server.ready() for server in servers)
    nodes.run("deploy", in_int8(nodes.folder / "fashion.onnx", images) if is_int8 else DEMO_BUNDLE)
    wait_until(lambda: status(nodes)[0] == len(servers), "every server to load it")
    members = "".join(it.read_text() for it in nodes.folder.glob("store/members/server-*"))
    kinds = [it.split(";")[0] for it in set(re.findall('"class":"(.*?)"', members))]
    # Two of them differ only in their threads, and this machine may be one of plain AVX2 itself.
    is_newer = any(it in "".join(kinds) for it in ["avx512", "vnni"])
    assert (len(kinds), len(set(kinds))) == (3 + is_newer, 2 + is_newer)


@pytest.mark.parametrize(
    "damage", [Path.unlink, lambda it: it.write_bytes(b"")], ids=["lost", "cut"]
)
def test_a_server_does_not_do_without_answers_that_were_stored(nodes, damage):
    nodes.run("deploy", DEMO_BUNDLE)
    [stored] = nodes.folder.glob("store/bundles/*/answers-*")
    damage(stored)
    nodes.server().wait_for_log("run `tailcut deploy` on the original again")
    assert status(nodes)[0] == 0
    nodes.run("deploy", DEMO_BUNDLE)
    wait_until(lambda: status(nodes)[0] == 1, "a load")


def test_the_cache_spares_a_download_of_them_only_while_it_is_whole(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    [cached] = nodes.folder.glob("cache/*/answers-*")
    cached.write_bytes(b"damaged")
    nodes.server().ready()
    (nodes.folder / "store/bundles").rename(nodes.folder / "unmounted")
    (last := nodes.server()).ready()
    wait_until(lambda: status(nodes)[0] == 3, "three loads")
    assert HAS_NONE not in last.log.read_text()


def test_each_release_serves_what_the_other_deployed(nodes):
    nodes.run("deploy", DEMO_BUNDLE, program=OLDEST)
    nodes.server().wait_for_log(HAS_NONE)
    nodes.run("deploy", DEMO_BUNDLE)
    cache = f"--cache={nodes.folder / 'empty'}"
    nodes.start("server", f"--listen={ANY_PORT}", cache, program=PREVIOUS).ready()
    server_on(nodes, processors.ROUNDING_UP).wait_for_log(MISSES)
    wait_until(lambda: status(nodes)[0] == 2, "two loads")


def test_a_wrong_server_does_not_serve_what_release_0_3_deployed(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE, program=OLDEST)
    assert_never_serves(nodes, server_on(nodes, processors.ROUNDING_UP), images)


def test_a_wrong_server_does_not_serve_what_a_machine_of_another_class_deployed(nodes, images):
    assert not nodes.start("deploy", DEMO_BUNDLE, **on(nodes, processors.SSE)).process.wait()
    assert_never_serves(nodes, server_on(nodes, processors.ROUNDING_UP), images)


def assert_never_serves(nodes, server, images):
    log = server.log.read_text
    wait_until(lambda: MISSES in log() or "loaded version" in log(), "its load to end")
    assert not scores(nodes.frontend(deadline_ms=500), images[:1])
    assert "loaded version" not in log()


def test_release_0_3_cannot_erase_them(nodes):
    for version in "12":
        nodes.run("deploy", DEMO_BUNDLE.with_name(version))
    nodes.server().ready()
    nodes.run("rollout", "start", "2", "--hold-s=0", program=OLDEST)
    nodes.run("undeploy", "fashion/1")
    server_on(nodes, processors.ROUNDING_UP).wait_for_log(MISSES)


def test_a_running_server_caches_those_that_come_later(nodes):
    nodes.run("deploy", DEMO_BUNDLE, program=OLDEST)
    nodes.server().ready()
    nodes.run("record-answers")
    wait_until(lambda: list(nodes.folder.glob("cache/*/answers-*")), "it to fetch them")
    (nodes.folder / "store/bundles").rename(nodes.folder / "unmounted")
    (restarted := nodes.server()).ready()
    assert HAS_NONE not in restarted.log.read_text()


def test_a_model_that_draws_random_numbers_has_none_and_is_served(nodes, images):
    model = ending_in(nodes.folder / "fashion.onnx", NOISY, ["scores"])
    assert "no known answers to reproduce" in nodes.run("deploy", model).stderr
    nodes.server().ready()
    assert scores(nodes.frontend(), images[:1])


@pytest.mark.parametrize("ending", [endless_loop(), endless_operator()], ids=["loop", "operator"])
def test_deploy_gives_up_on_a_model_that_hangs_and_stores_nothing(nodes, ending):
    bundle = bundle_ending_in(nodes, ending)
    result = nodes.run("deploy", bundle, "--answers-timeout-s=2", check=False)
    assert result.returncode == 1 and "still running after" in result.stderr
    assert not (nodes.folder / "store/bundles" / digest_of(bundle)).exists()


def test_deploy_says_so_if_the_model_kills_its_process(nodes):
    deploy = nodes.start("deploy", bundle_ending_in(nodes, endless_operator()))
    children = Path(f"/proc/{deploy.process.pid}/task/{deploy.process.pid}/children")
    os.kill(int(wait_until(children.read_text, "the model's process")), signal.SIGKILL)
    assert deploy.process.wait(PATIENCE_S) == 1
    assert "nothing was stored" in deploy.log.read_text() and "SIGKILL" in deploy.log.read_text()


def test_deploying_again_with_none_keeps_the_stored_ones(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", DEMO_BUNDLE, "--no-known-answers")
    server_on(nodes, processors.ROUNDING_UP).wait_for_log(MISSES)
