"""Queries, misses and server time, by model and by tenant."""

import json

from clients import json_request, request
from fleets import DEMO_BUNDLE, copy_of, wait_until
from monitoring import metric, serving_page
from test_live_page import page  # noqa: F401

TOKENS = {"photos": "p" * 32, "search": "s" * 32}


def test_metrics_status_and_the_page_say_who_takes_the_servers(nodes, images, page):  # noqa: F811
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", copy_of(DEMO_BUNDLE, nodes.folder / "shoes", model="shoes"))
    (nodes.folder / "tokens").write_text("".join(f"{k} {v}\n" for k, v in TOKENS.items()))
    nodes.server("--inject-median-ms=20").ready()
    fleet = nodes.frontend(flags=[f"--tokens={nodes.folder}/tokens"])

    def ask(tenant: str, model: str, rows: int, **parameters) -> int:
        headers = {"authorization": f"Bearer {TOKENS[tenant]}"}
        body = json_request(images[:rows], parameters)
        return request(fleet, f"/v2/models/{model}/infer", body, headers)[0]

    def usage(name: str, **labels) -> float:
        return metric(
            fleet.description["frontends"][0]["metrics"], f"tailcut_usage_{name}_total", **labels
        )

    assert {ask("photos", "shoes", 8) for _ in range(80)} == {200}
    assert {ask("search", "fashion", 8) for _ in range(8)} == {200}
    assert ask("search", "shoes", 1, timeout=1) == 504
    assert [usage("queries", tenant=it) for it in TOKENS] == [640, 65]
    assert [usage("queries", model=it) for it in ["shoes", "fashion"]] == [641, 64]
    assert usage("missed") == usage("missed", tenant="search", model="shoes") == 1
    wait_until(lambda: usage("server_seconds", tenant="photos") > 640 * 0.015, "the time")
    assert usage("server_seconds", tenant="search", model="shoes") == 0

    traffic = json.loads(nodes.run("status", "--json").stdout)["traffic"]
    assert [it["name"] for it in traffic["by_model"]] == ["shoes", "fashion"]
    assert [it["name"] for it in traffic["by_tenant"]] == ["photos", "search"]
    assert "model      shoes takes " in nodes.run("status").stdout
    store = nodes.environment["TAILCUT_STORE"]
    with serving_page("watch", "--store", store, "--listen=127.0.0.1:0") as address:
        page.open(address)
        for name in ["shoes", "photos"]:
            page.wait_for("#usage tr", name)
        page.check_clean()
