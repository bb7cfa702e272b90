"""A fleet notices when its inputs drift from what the parity model learned, and stops guessing."""

import subprocess
from functools import partial

import numpy as np

from clients import Triton
from fleets import TAILCUT, wait_until
from freezing import SLOW_MODEL, while_freezing
from monitoring import log_lines, metric

ROWS = 1000
# Enough for some row to have both of its copies on any two servers.
ROWS_IN_A_FREEZE = 200


def test_shifted_inputs_stop_reconstructions_until_they_are_back(start_fleet, images):
    fleet = start_fleet(**SLOW_MODEL, policy="coded", lanes=512, max_batch=ROWS, log_format="json")
    random = np.random.default_rng()
    # As if people had begun to take their photos at night.
    shifted = np.clip(images + random.normal(0, 40, images.shape), 0, 255).astype(np.uint8)

    def send(images, rows=ROWS) -> list[str]:
        with Triton(fleet, "grpc") as triton:
            answer = triton.infer(random.choice(images, rows), parameters={"allow_partial": True})
        return answer.parameters["row_kinds"].split(",")

    def kinds_under_a_freeze(images, servers=1) -> set[str]:
        # A busy machine has some rows refused at once, so not all of them begin.
        ask = partial(send, images, ROWS_IN_A_FREEZE)
        return set(while_freezing(fleet, ask, ROWS_IN_A_FREEZE // 2, servers))

    def read(name):
        return metric(fleet.http, f"tailcut_{name}", model="fashion", version="1")

    def status() -> str:
        command = [TAILCUT, "status", "--store", fleet.description["store"]]
        return subprocess.check_output(command, text=True)

    def logged(words):
        return [line for line in log_lines(fleet) if words in line["message"]]

    wait_until(lambda: send(images) and read("agreement_checks_total") > 200, "checks")
    assert abs(read("agreement_ratio") - read("agreement_trained_ratio")) < 0.1
    assert not read("reconstructions_withheld") and not logged("serving reconstructions")

    wait_until(lambda: send(shifted) and read("reconstructions_withheld"), "the shift to be caught")
    stopped = logged("stopped serving reconstructions")[0]
    assert (stopped["level"], stopped["model"], stopped["version"]) == ("WARN", "fashion", "1")
    assert stopped["agreement"] <= stopped["floor"]
    wait_until(lambda: send(shifted) and "below the floor on" in status(), "`status` to say so")
    # The spare lanes go to exact copies instead, so it takes two frozen servers to lose a row.
    assert "reconstructed" not in kinds_under_a_freeze(shifted)
    assert kinds_under_a_freeze(shifted, servers=2) == {"exact", "refused"}

    wait_until(lambda: send(images) and not read("reconstructions_withheld"), "them to resume")
    assert logged("resumed serving reconstructions")
    # On a busy machine the frozen server is not always the only one that is late.
    wait_until(lambda: "reconstructed" in kinds_under_a_freeze(images), "a reconstruction")
