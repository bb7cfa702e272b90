"""`status` shows the zones that nodes were given, and what the loss of one would mean."""

import json

from fleets import DEMO_BUNDLE


def test_status_says_whether_the_fleet_would_survive_a_zone(nodes):
    def status() -> dict:
        return json.loads(nodes.run("status", "--json").stdout)

    nodes.run("deploy", DEMO_BUNDLE)
    nodes.start("server", "--listen=127.0.0.1:0", TAILCUT_ZONE="").ready()
    assert (status()["zones"], status()["survives_a_zone"]) == ({}, None)

    nodes.server("--zone=east").ready()
    nodes.frontend(flags=["--zone=east"])
    assert status()["survives_a_zone"] is False
    assert "not survive the loss of east: it has all the frontends" in nodes.run("status").stdout

    nodes.frontend(flags=["--zone=west"])
    counts = {name: (it["servers"], it["frontends"]) for name, it in status()["zones"].items()}
    assert counts == {"east": (1, 1), "west": (0, 1)}
    assert "all the frontends" not in nodes.run("status").stdout
    assert nodes.run("status", "--nodes").stdout.count("east") == 2
