"""Requests that are refused though they could wait.

A stall of the machine could hide any of these bugs once, so each scene is played until it shows.
"""

import gzip
import json
import select
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import count, islice

from clients import INFER, connect, json_request, post_head, read_response, request
from fleets import DEMO_BUNDLE, copy_of, frozen, wait_until
from test_catching_up import etcd  # noqa: F401
from test_neighbours import TOKENS, tokens  # noqa: F401
from test_reloads import frontend_with
from test_true_refusals import PHOTO


def test_a_tenants_lone_request_for_several_models_is_answered(nodes, tokens):  # noqa: F811
    for name in "xyz":
        nodes.run("deploy", copy_of(DEMO_BUNDLE, nodes.folder / name, model=name))
    nodes.server("--inject-median-ms=300", lanes=4).ready()
    fleet = nodes.frontend(flags=[f"--tokens={tokens}", "--tenant-share=ann=0.25"])

    def outcomes(tenant: str) -> list[str]:
        headers = {"Authorization": f"Bearer {TOKENS[tenant]}"}
        _, body = request(fleet, "/classify?models=x,y,z", PHOTO, headers)
        return [it.get("kind") or it["reason"] for it in body.get("results", {"": body}).values()]

    wait_until(lambda: outcomes("bo") == ["exact"] * 3, "answers for a tenant with no share")
    assert all("overloaded" not in (seen := outcomes("ann")) for _ in range(20)), seen


def test_a_frontend_that_starts_while_its_servers_are_paused_holds_a_patient_query(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server(lanes=2)).ready()
    patient = json_request(images[:1], {"timeout": 30_000_000})

    def reason_in_a_pause() -> str | None:
        with ThreadPoolExecutor() as pool, frozen(server.process.pid):
            fleet = nodes.frontend()
            wait_until(lambda: request(fleet, "/v2/models/fashion", method="GET")[0] == 200, "it")
            wait([response := pool.submit(request, fleet, INFER, patient)], timeout=3)
        wait_until(lambda: request(fleet, INFER, patient)[0] == 200, "an answer after the pause")
        return response.result()[1].get("reason")

    assert all((reason := reason_in_a_pause()) is None for _ in range(4)), reason


def test_a_compressed_malformed_request_is_told_so_during_a_short_reload(nodes, etcd, images):  # noqa: F811
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server(lanes=2)).ready()
    etcd.back_up()
    cache, versions = nodes.folder / "frontend-cache", map(str, count(2))
    fleet, cropped = frontend_with(nodes, cache), images[:1, :, :27]
    body = gzip.compress(json.dumps(json_request(cropped)).encode())
    hasty = json_request(cropped, {"timeout": 1})

    def reason_in_a_restore() -> str:
        wait_until(lambda: request(fleet, INFER, json_request(images[:1]))[0] == 200, "an answer")
        assert request(fleet, INFER, body, {"Content-Encoding": "gzip"})[1]["reason"] == "bad_input"
        # After one rollout, the first version would stay loaded for a rollback.
        for version in islice(versions, 2):
            nodes.run("deploy", copy_of(DEMO_BUNDLE, nodes.folder / version, version=version))
            nodes.run("rollout", "start", version, "--hold-s=0")
        with frozen(*fleet.pids("frontends"), server.process.pid):
            shutil.rmtree(cache)
            cache.touch()
            etcd.lose_data()
            nodes.run("sync", "--restored")
        wait_until(lambda: "has not loaded" in request(fleet, INFER, hasty)[1]["error"], "the loss")
        with connect(fleet.http) as connection:
            connection.sendall(post_head(len(body), "Content-Encoding: gzip") + body)
            select.select([connection], [], [], 0.5)
            cache.unlink()
            return read_response(connection)[1]["reason"]

    assert [reason_in_a_restore() for _ in range(4)] == ["bad_input"] * 4
