"""A proxy has one link to a frontend, so nothing on that link may hold up the rest."""

import os
import signal
import time

import pytest

import proxies
from clients import INFER
from fleets import wait_until
from monitoring import is_ready
from proxies import Relay, relay_frame
from test_slow_links import padded

PIECE_BYTES = 16 << 10
PIECE, FRAME = b"\0", b"\1"
PATIENT = {"timeout": 60_000_000}


class Interrupting(Relay):
    """It sends only the first piece of a long body, until it is told to `finish`."""

    rest = b""

    def send(self, head: bytes, body=b""):
        frame = FRAME * bool(self.rest) + relay_frame(head, body)
        if len(body) > PIECE_BYTES:
            frame, self.rest = frame[: -len(body)] + PIECE + body[:PIECE_BYTES], body[PIECE_BYTES:]
        self.socket.sendall(frame)

    def finish(self):
        for at in range(0, len(self.rest), PIECE_BYTES):
            self.socket.sendall(PIECE + self.rest[at : at + PIECE_BYTES])
        self.rest = b""


@pytest.fixture
def with_pieces(monkeypatch):
    monkeypatch.setattr(proxies, "UPGRADE", proxies.UPGRADE[:-2] + b"tailcut-pieces: yes\r\n\r\n")


def test_thousands_of_open_calls_do_not_stop_the_link(start_fleet, images):
    fleet = start_fleet(policy="plain", median_ms=50_000, lanes=64)
    with Relay(fleet.http) as relay:
        for index in range(5000):
            # Equal inputs would wait for each other's jobs.
            image = images[[index % 1000]] ^ (index // 1000)
            relay.call(image, timeout=60_000_000, priority="background")
        relay.post("/v2/models/absent/infer", b"{}")
        assert relay.response()["reason"] == "unknown_model"


def test_a_call_that_interrupts_an_upload_does_not_stop_a_drain(start_fleet, images, with_pieces):
    fleet = start_fleet(policy="plain", drain_ms=0, read_timeout_ms=600_000)
    with Interrupting(fleet.http) as relay:
        relay.post(INFER, padded(images, 100_000, PATIENT))
        relay.call(images[:1])
        assert relay.response()["parameters"]["kind"] == "exact"
        os.kill(fleet.pids("frontends")[0], signal.SIGTERM)
        wait_until(lambda: not is_ready(fleet.http), "the drain")

        def is_refused() -> bool:
            relay.call(images[:1])
            return relay.response().get("reason") == "unavailable"

        wait_until(is_refused, "new calls to be refused")
        relay.finish()
        assert relay.response()["parameters"]["kind"] == "exact"


def test_an_upload_has_not_stalled_while_others_interrupt_it(start_fleet, images, with_pieces):
    patience_s = 3
    fleet = start_fleet(policy="plain", read_timeout_ms=1000 * patience_s)
    with Interrupting(fleet.http) as relay:
        relay.post(INFER, padded(images, 100_000, PATIENT))
        end = time.monotonic() + 2 * patience_s
        while time.monotonic() < end:
            relay.post(INFER, padded(images, PIECE_BYTES, PATIENT))
            assert "outputs" in relay.response()
        relay.finish()
        assert "outputs" in relay.response()
