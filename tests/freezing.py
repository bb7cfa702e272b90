"""Freezes the servers that hold a request's jobs."""

import time
from concurrent.futures import ThreadPoolExecutor

from fleets import frozen, wait_until
from monitoring import is_ready, metric, nodes_of

# Kestrel's proportions, slowed down so that a busy machine changes nothing.
SLOW_MODEL = {"median_ms": 1600, "deadline_ms": 2400}
TOO_LATE_TO_RESEND_S = (SLOW_MODEL["deadline_ms"] - SLOW_MODEL["median_ms"]) / 1000


def while_freezing(fleet, ask, rows: int, servers=1, spared=0):
    """Calls `ask`, which sends so many `rows` to a fleet with `SLOW_MODEL`. Once all have begun,
    it freezes the `servers` that have most of them, after passing over so many `spared` ones."""
    metrics = {it["address"]: it["metrics"] for it in nodes_of(fleet, "server")}
    addresses = {it["pid"]: metrics[it["address"]] for it in fleet.description["servers"]}

    def begun() -> dict[int, float]:
        name = "tailcut_server_inferences_total"
        return {pid: metric(address, name, role="model") for pid, address in addresses.items()}

    def is_idle(address: str) -> bool:
        began, ran, dropped = (
            metric(address, f"tailcut_server_{it}")
            for it in ["inferences_total", "run_seconds_count", "dropped_jobs_total"]
        )
        return began <= ran + dropped

    def held() -> dict[int, float] | None:
        counts = {pid: count - before[pid] for pid, count in begun().items()}
        if sum(counts.values()) >= rows:
            return counts
        assert not asking.done(), f"only {counts} began, and the response is {asking.result()}"

    # A spot check of an earlier answer would pass for one of the rows.
    wait_until(lambda: all(map(is_idle, addresses.values())), "earlier jobs to end")
    before = begun()
    with ThreadPoolExecutor() as pool:
        asking = pool.submit(ask)
        counts = wait_until(held, "every row to begin")
        time.sleep(TOO_LATE_TO_RESEND_S)
        with frozen(*sorted(counts, key=counts.get, reverse=True)[spared:][:servers]):
            return asking.result()


def hold_up_answers(nodes, only_server, fleet, send, images):
    """Sends five messages on a stream. The first waits for the frozen `only_server`, and a second
    server's answers to the others wait behind it until their deadlines have passed."""

    def bytes_sent() -> float:
        return metric(fleet.http, "tailcut_link_bytes_total", direction="sent")

    wait_until(lambda: is_ready(only_server.ready()["metrics"], "/ready"), "its link")
    with frozen(only_server.process.pid):
        before = bytes_sent()
        send(images[:1])
        wait_until(lambda: bytes_sent() >= before + images[0].nbytes, "the first job to leave")
        second = nodes.server().ready()["metrics"]
        wait_until(lambda: is_ready(second, "/ready"), "a link to the second server")
        for row in range(1, 5):
            send(images[row : row + 1], timeout=500_000)
        time.sleep(1.5)
