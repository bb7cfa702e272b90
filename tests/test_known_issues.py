"""Open bugs whose tests stand nowhere else. Each fails the suite if it starts to pass."""

import select

import pytest

from clients import connect, json_request
from fleets import copy_of, frozen
from test_commands import OLD_BUNDLE
from test_gone_clients import post
from test_upgrade import previous  # noqa: F401


def known(reason: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("HTTP/1 responses must keep their order")
def test_a_pipelined_request_is_refused_in_time_behind_a_patient_one(start_fleet, images):
    fleet = start_fleet(policy="plain")
    patient, hasty = (post(json_request(images[:1], {"timeout": it})) for it in (0, 100_000))
    with connect(fleet.http) as connection, frozen(*fleet.pids("servers")):
        connection.sendall(patient + hasty)
        assert select.select([connection], [], [], 0.5)[0]


@known("release 0.2 drops `earlier` as it rewrites a model's record")
def test_the_previous_release_cannot_drop_which_version_served_before(nodes, previous):  # noqa: F811
    for version in "1234":
        nodes.run("deploy", copy_of(OLD_BUNDLE, nodes.folder / version, version=version))
    nodes.server().ready()
    nodes.frontend()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    nodes.run("rollout", "start", "3", "--manual")
    nodes.run("rollout", "rollback")
    nodes.run("undeploy", "fashion/4", program=previous)
    assert "to version `1`" in nodes.run("undeploy", "fashion/2", check=False).stderr
