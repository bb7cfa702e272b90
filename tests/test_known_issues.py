"""Open bugs whose tests stand nowhere else. Each fails the suite if it starts to pass."""

import select

import pytest

from clients import connect, json_request
from fleets import frozen
from test_gone_clients import post


def known(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("HTTP/1 responses must keep their order")
def test_a_pipelined_request_is_refused_in_time_behind_a_patient_one(start_fleet, images):
    fleet = start_fleet(policy="plain")
    patient, hasty = (post(json_request(images[:1], {"timeout": it})) for it in (0, 100_000))
    with connect(fleet.http) as connection, frozen(*fleet.pids("servers")):
        connection.sendall(patient + hasty)
        assert select.select([connection], [], [], 0.5)[0]
