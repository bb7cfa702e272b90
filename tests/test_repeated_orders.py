"""`rollout start --once`, by which a tool's repeated order undoes nothing."""

import yaml

from fleets import DEMO_BUNDLE, ROOT, SECOND, copy_of
from test_commands import models
from test_upgrade import oldest  # noqa: F401

ORDER = ["rollout", "start", "2", "--hold-s=0", "--replace"]


def deploy(nodes):
    for bundle in [DEMO_BUNDLE, SECOND, copy_of(SECOND, nodes.folder / "3", version="3")]:
        nodes.run("deploy", bundle)


def test_it_sees_its_own_rollout_through_and_leaves_a_later_one_alone(nodes):
    deploy(nodes)
    nodes.run(*ORDER, "--once=a", "--detach")
    nodes.server().ready()
    assert "version 2 is serving" in nodes.run(*ORDER, "--once=a").stdout
    nodes.run("rollout", "start", "3", "--manual")
    nodes.run(*ORDER, "--once=a")
    assert models(nodes)[0]["rollout"]["phase"] == "canary"


def test_what_release_0_3_rolled_back_stays_so(nodes, oldest):  # noqa: F811
    deploy(nodes)
    nodes.server().ready()
    nodes.run(*ORDER, program=oldest)
    for spent, fresh in ["ab", "bc"]:
        nodes.run("rollout", "rollback", program=oldest)
        repeat = nodes.run(*ORDER, f"--once={spent}", check=False)
        assert repeat.returncode and "version 2 is not serving" in repeat.stderr
        assert models(nodes)[0]["current"] == "1"
        nodes.run(*ORDER, f"--once={fresh}")
        assert models(nodes)[0]["current"] == "2"


def test_the_deploy_that_compose_repeats_brings_back_no_model(nodes):
    services = yaml.safe_load((ROOT / "deploy/compose/compose.yaml").read_text())["services"]
    places = {"/bundles/1": DEMO_BUNDLE, "/var/lib/tailcut/bundles": nodes.folder / "bundles"}
    command = [places.get(word, word) for word in services["admin"]["command"].split()]
    nodes.run(*command)
    nodes.run("undeploy", "fashion", "--force")
    nodes.run(*command)
    assert "no model is deployed" in nodes.run("status").stdout


def test_a_serving_version_cannot_be_held_and_its_rollback_stands(nodes):
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle)
    nodes.server().ready()
    nodes.run(*ORDER)
    held = ["rollout", "start", "2", "--manual", "--canary=0"]
    assert "cannot be held" in nodes.run(*held, check=False).stderr
    nodes.run("rollout", "rollback", "--detach")
    assert "cannot be held" in nodes.run(*held, check=False).stderr
    assert "rolled back 2 -> 1" in nodes.run("rollout", "promote").stdout
