"""A frontend that has lost a model's version, and has yet to load the next."""

import itertools
import json
import os
import shutil
import time
from pathlib import Path
from unittest.mock import patch

from bare_grpc import INFERENCE, BareGrpc, infer_message
from clients import INFER, connect, json_request, post_head, read_response, request
from fleets import DEMO_BUNDLE, SECOND, copy_of, digest_of, frozen, wait_until
from test_catching_up import etcd  # noqa: F401
from test_withdrawals import name_of


def frontend_with(nodes, cache: Path):
    with patch.dict(nodes.environment, TAILCUT_CACHE=str(cache)):
        return nodes.frontend()


def test_a_malformed_request_is_told_so_during_a_short_reload(nodes, etcd, images):  # noqa: F811
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server(lanes=2)).ready()
    etcd.back_up()
    cache, versions = nodes.folder / "frontend-cache", map(str, itertools.count(2))
    fleet = frontend_with(nodes, cache)
    cropped = images[:1, :, :27]
    body = json.dumps(json_request(cropped)).encode()

    def is_unloaded() -> bool:
        hasty = json_request(cropped, {"timeout": 1})
        return "has not loaded" in request(fleet, INFER, hasty)[1]["error"]

    def reasons_in_a_restore() -> set[str]:
        wait_until(lambda: request(fleet, INFER, json_request(images[:1]))[0] == 200, "an answer")
        # After one rollout, the first version would stay loaded for a rollback.
        for version in itertools.islice(versions, 2):
            nodes.run("deploy", copy_of(DEMO_BUNDLE, nodes.folder / version, version=version))
            nodes.run("rollout", "start", version, "--hold-s=0")
        with frozen(*fleet.pids("frontends"), server.process.pid):
            shutil.rmtree(cache)
            cache.touch()
            etcd.lose_data()
            nodes.run("sync", "--restored")
        wait_until(is_unloaded, "the restore")
        with connect(fleet.http) as connection, BareGrpc(fleet.grpc) as client:
            connection.sendall(post_head(len(body)) + body)
            call = client.call(f"{INFERENCE}/ModelInfer", infer_message(cropped))
            time.sleep(0.05)
            assert is_unloaded()
            cache.unlink()
            return {read_response(connection)[1]["reason"], client.ending(call)["reason"]}

    # On a busy machine, a load may take longer than requests wait for it.
    assert any(reasons_in_a_restore() == {"bad_input"} for _ in range(4))


def test_a_model_that_comes_back_does_not_wait_its_turn_to_be_loaded(nodes):
    """A load that does also has a low priority, and that shows whatever the machine's speed."""
    for bundle in DEMO_BUNDLE, copy_of(DEMO_BUNDLE, nodes.folder / "other", model="other"):
        nodes.run("deploy", bundle)
    (server := nodes.server(lanes=2)).ready()
    [pid] = frontend_with(nodes, nodes.folder / "frontend-cache").pids("frontends")
    nodes.run("undeploy", "fashion", "--force")
    with frozen(pid):
        nodes.start("deploy", SECOND, f"--bundle-store={nodes.folder / 'bundles'}")
        server.wait_for_log("loaded version 2")
        (stored := nodes.folder / "bundles" / digest_of(SECOND) / "model.onnx").unlink()
        os.mkfifo(stored)

    def stuck_fetch() -> int | None:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            if name_of(thread) == "fetch" and ") S " in (thread / "stat").read_text():
                return int(thread.name)

    assert os.getpriority(os.PRIO_PROCESS, wait_until(stuck_fetch, "the fetch")) == os.nice(0)
