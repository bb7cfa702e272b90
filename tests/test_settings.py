"""Flags, then the environment, then the config file, then the defaults. And shell completions."""

import json
import re
import subprocess

import pytest

from fleets import DEMO_BUNDLE, SECOND, TAILCUT


def test_a_flag_beats_the_environment_which_beats_the_file(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    config = nodes.folder / "tailcut.toml"
    config.write_text(
        f"""
        store = "{nodes.environment.pop("TAILCUT_STORE")}"
        rack = "everyone"

        [server]
        listen = "127.0.0.1:0"
        rack = "file"
        lanes = 2
        inject-median-ms = 0.5
        insecure = true
        """
    )
    started = [
        nodes.start("server", "--name=a", TAILCUT_CONFIG=str(config)),
        nodes.start("server", "--name=b", f"--config={config}", TAILCUT_RACK="variable"),
        nodes.start("--config", config, "server", "--name=c", "--rack=flag", TAILCUT_RACK="no"),
    ]
    for node in started:
        node.ready()
    status = json.loads(nodes.run("status", "--json", "--config", config).stdout)
    racks = {node["name"]: node["rack"] for node in status["nodes"]}
    assert racks == {"a": "file", "b": "variable", "c": "flag"}


@pytest.mark.parametrize("node", ["server", "frontend"])
def test_every_flag_of_a_node_has_a_variable(nodes, node):
    text = " ".join(nodes.run(node, "--help").stdout.split())
    flags = re.findall(r"^ +--([a-z-]+)", nodes.run(node, "--help").stdout, re.MULTILINE)
    assert len(flags) > 10
    # That one has the variable that OpenTelemetry prescribes.
    for flag in set(flags) - {"otlp-endpoint"}:
        assert f"[env: TAILCUT_{flag.upper().replace('-', '_')}" in text


@pytest.mark.parametrize(
    "text, complaint",
    [
        ("[server]\nlane = 2", "`lane` is not a flag of `server`"),
        ("[servers]\nlanes = 2", "`[servers]` is not a command"),
        ("[server]\nlanes = 'many'", "invalid value 'many' for '--lanes"),
        ("lanes =", "line 1"),
    ],
)
def test_a_mistake_in_the_file_is_named(nodes, text, complaint):
    config = nodes.folder / "tailcut.toml"
    config.write_text(text)
    result = nodes.run("server", "--config", config, check=False)
    assert result.returncode in (1, 2)
    assert complaint in result.stderr


def test_the_file_is_held_to_the_same_rules_as_flags(nodes):
    config = nodes.folder / "tailcut.toml"
    config.write_text('admin-token = "secret"')
    result = nodes.run("deploy", DEMO_BUNDLE, "--config", config, check=False)
    assert result.returncode == 2 and "--cluster-tls" in result.stderr

    config.write_text('cluster-tls = "certificates"')
    nodes.run("deploy", DEMO_BUNDLE, "--config", config, "--admin-token=secret")


def test_a_flag_beats_what_it_rules_out_in_the_file(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", SECOND)
    nodes.server().ready()
    config = nodes.folder / "tailcut.toml"
    config.write_text("manual = true")
    assert (
        "rolled out" in nodes.run("rollout", "start", "2", "--hold-s=0", "--config", config).stdout
    )


def test_bash_completes_a_flag():
    script = f"""source <({TAILCUT} completions bash)
        COMP_WORDS=(tailcut frontend --dead) COMP_CWORD=2
        _tailcut tailcut --dead frontend; echo "${{COMPREPLY[@]}}" """
    assert subprocess.check_output(["bash", "-c", script], text=True).split() == ["--deadline-ms"]
