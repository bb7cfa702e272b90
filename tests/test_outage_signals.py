"""What probes and Prometheus see of nodes that are lost, wrong or stopping."""

import json
import time
from urllib.request import Request, urlopen

from bit_flips import flip_a_bias
from fleets import DEMO_BUNDLE, PATIENCE_S, sample_images, wait_until
from monitoring import get, is_ready, serving_page
from test_withdrawals import answer


def test_a_lost_node_stays_a_target_and_one_that_said_goodbye_does_not(nodes):
    def listed(path: str):
        return json.loads(get(page, path))

    nodes.run("deploy", DEMO_BUNDLE)
    lost, stopped = (nodes.server(f"--name={name}") for name in ["lost", "stopped"])
    with serving_page("watch", f"--store={nodes.folder}/store", "--listen=127.0.0.1:0") as page:
        wait_until(lambda: len(listed("/targets")) == len(listed("/state")["servers"]) == 2, "both")
        lost.process.kill()
        stopped.process.terminate()
        wait_until(lambda: not listed("/state")["servers"], "the lease to end")
        assert [it["labels"]["instance"] for it in listed("/targets")] == ["lost"]


def test_a_lost_node_is_no_target_once_another_has_its_address(nodes):
    def targets():
        return [it["labels"]["instance"] for it in json.loads(get(page, "/targets"))]

    nodes.run("deploy", DEMO_BUNDLE)
    address = (lost := nodes.server("--name=lost")).ready()["metrics"]
    with serving_page("watch", f"--store={nodes.folder}/store", "--listen=127.0.0.1:0") as page:
        wait_until(lambda: targets() == ["lost"], "it to be listed")
        lost.process.kill()
        lost.process.wait()
        nodes.server("--name=successor", f"--metrics={address}").ready()
        wait_until(lambda: targets() == ["successor"], "the lease to end")


def test_a_frontends_metrics_port_says_whether_it_is_ready(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    (server := nodes.server()).ready()
    frontend = nodes.start(
        "frontend", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0", "--drain-ms=60000"
    )
    probes = frontend.ready()["metrics"]
    assert is_ready(probes, "/ready")
    server.process.terminate()
    wait_until(lambda: not is_ready(probes, "/ready"), "it to miss its server")
    nodes.server()
    wait_until(lambda: is_ready(probes, "/ready"), "it to find another")
    frontend.process.terminate()
    wait_until(lambda: not is_ready(probes, "/ready"), "it to drain")
    assert "tailcut_" in get(probes, "/metrics")


def test_a_wrong_server_is_scraped_once_more_before_it_exits(nodes):
    def scrape() -> str:
        headers = {"X-Prometheus-Scrape-Timeout-Seconds": "10"}
        with urlopen(
            Request(f"http://{server.ready()['metrics']}/metrics", None, headers)
        ) as reply:
            return reply.read().decode()

    nodes.run("deploy", DEMO_BUNDLE)
    server, fleet = nodes.server(lanes=1), nodes.frontend()
    assert "tailcut_server_lapses_total 0" in scrape()
    for file in nodes.folder.glob("cache/*/model.onnx"):
        file.write_bytes(b"damaged")
    assert flip_a_bias(server.process.pid, DEMO_BUNDLE, bit=22)
    wait_until(lambda: answer(fleet, sample_images()[:1]) != "1", "it to leave service")
    # With nobody to wait for, it would be gone by now.
    time.sleep(3)
    assert "tailcut_server_lapses_total 1" in scrape()
    assert server.process.wait(PATIENCE_S) == 1
