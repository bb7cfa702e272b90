"""The chart, rendered by Helm's own engine and held to Kubernetes' schemas. No cluster runs it."""

import os
import re
import subprocess
import tomllib

import helm_python as helm
import kubernetes_validate
import pytest
import yaml

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE, ROOT, Fleet
from monitoring import get

CHART = ROOT / "deploy/helm/tailcut"
REQUIRED = {"image": {"repository": "example.com/tailcut"}, "store": "etcd://etcd:2379"}
INSECURE = REQUIRED | {"security": {"insecure": True}}
SECRETS = {f"{name}Secret": name for name in ["server", "frontend", "edge", "tokens"]}
EVERYTHING = (
    REQUIRED
    | yaml.safe_load(CHART.with_name("triton.yaml").read_text())
    | {
        "security": SECRETS,
        "rack": {"nodeLabel": "topology.kubernetes.io/zone"},
        "bundleClaim": "bundles",
        "env": {"AWS_REGION": "eu-west-1", "AWS_ALLOW_HTTP": True},
        "envFrom": [{"secretRef": {"name": "s3"}}],
        "frontend": {"flags": {"max-connections": 1_000_000}, "maxUnavailable": 0},
    }
)


def render(values: dict) -> list[dict]:
    with helm.Chart.load(CHART) as chart:
        files = chart.render(values, name="photos", namespace="serving")
    texts = [text for name, text in files.items() if name.endswith(".yaml")]
    return [resource for text in texts for resource in yaml.safe_load_all(text) if resource]


def pod(values: dict, role: str) -> dict:
    [deployment] = [
        resource
        for resource in render(values)
        if (resource["kind"], resource["metadata"]["name"])
        == ("Deployment", f"photos-tailcut-{role}")
    ]
    return deployment["spec"]["template"]["spec"]


def variables(values: dict, role: str) -> dict:
    entries = pod(values, role)["containers"][0]["env"]
    return {e["name"]: e.get("value") or e["valueFrom"]["fieldRef"]["fieldPath"] for e in entries}


@pytest.mark.parametrize("kubernetes", ["1.29", "1.37"])
@pytest.mark.parametrize("values", [INSECURE, EVERYTHING], ids=["least", "most"])
def test_every_resource_fits_its_schema(values, kubernetes):
    findings = helm.lint(CHART, values, strict=True, kube_version=f"{kubernetes}.0")
    assert not findings["errors"], findings
    resources = render(values)
    assert {"Deployment", "Service", "PodDisruptionBudget"} <= {r["kind"] for r in resources}
    for resource in resources:
        kubernetes_validate.validate(resource, kubernetes, strict=True)


def test_budgets_services_and_the_monitor_select_the_right_pods():
    resources = render(EVERYTHING | {"podMonitor": {"enabled": True}})
    pods = [r["spec"]["template"]["metadata"] for r in resources if r["kind"] == "Deployment"]

    def selected(kind: str) -> list[str]:
        selectors = [r["spec"]["selector"] for r in resources if r["kind"] == kind]
        return sorted(
            pod["labels"]["app.kubernetes.io/component"]
            for selector in selectors
            for pod in pods
            if selector.get("matchLabels", selector).items() <= pod["labels"].items()
        )

    assert selected("Service") == ["frontend", "frontend"]
    assert selected("PodDisruptionBudget") == selected("PodMonitor") == ["frontend", "server"]


@pytest.mark.parametrize("role", ["server", "frontend"])
def test_pods_name_only_real_flags_and_volumes_and_no_cpu_limit(nodes, role):
    known = re.findall(r"TAILCUT_\w+", nodes.run(role, "--help").stdout) + ["TAILCUT_LOG_FORMAT"]
    assert {n for n in variables(EVERYTHING, role) if n.startswith("TAILCUT_")} <= set(known)
    spec = pod(EVERYTHING, role)
    nodes.run(*spec["containers"][0]["args"], "--help")
    volumes = {volume["name"] for volume in spec["volumes"]}
    for container in spec["containers"] + spec.get("initContainers", []):
        assert {mount["name"] for mount in container["volumeMounts"]} <= volumes
        assert "cpu" not in container["resources"].get("limits", {})


def test_a_frontend_has_time_to_drain():
    environment = variables(EVERYTHING, "frontend")
    grace_s = pod(EVERYTHING, "frontend")["terminationGracePeriodSeconds"]
    assert grace_s * 1000 > int(environment["TAILCUT_DRAIN_MS"]) + 60_000


@pytest.mark.parametrize(
    "values, complaint",
    [
        (REQUIRED, "security.insecure"),
        (INSECURE | {"store": ""}, "set store"),
        (INSECURE | {"server": {"resources": {"limits": {"cpu": 2}}}}, "CPU limit"),
    ],
)
def test_a_harmful_value_is_refused(values, complaint):
    with pytest.raises(helm.HelmError, match=complaint):
        render(values)


def test_the_pods_settings_start_real_nodes_that_pass_their_probes(nodes, images, oracle):
    """Plays the kubelet, but for the addresses and the store."""
    nodes.run("deploy", DEMO_BUNDLE)
    values = INSECURE | {"frontend": {"deadlineMs": 20_000}}
    for role, ports in [("server", ["LISTEN"]), ("frontend", ["HTTP", "GRPC"])]:
        environment = variables(values, role)
        environment |= {f"TAILCUT_{port}": "127.0.0.1:0" for port in [*ports, "METRICS"]}
        del environment["TAILCUT_STORE"]
        [container] = pod(values, role)["containers"]
        addresses = nodes.start(*container["args"], **environment).ready()
        for probe in ["livenessProbe", "readinessProbe"]:
            target = container[probe]["httpGet"]
            get(addresses[target["port"]], target["path"])
    fleet = Fleet(nodes.folder, {"frontends": [addresses]})
    _, answer = request(fleet, INFER, json_request(images[:1]))
    oracle.check_exact(images[:1], answer["outputs"][0]["data"])


def test_the_rack_comes_from_the_nodes_label(tmp_path):
    [container] = [c for c in pod(EVERYTHING, "server")["initContainers"] if c["name"] == "rack"]
    kubectl = tmp_path / "kubectl"
    kubectl.write_text('#!/bin/sh\nprintf "%s " "$@" > asked; printf "$ZONE"')
    kubectl.chmod(0o755)
    environment = {entry["name"]: entry.get("value", "node-7") for entry in container["env"]}
    environment["PATH"] = f"{tmp_path}:{os.environ['PATH']}"

    def run(zone: str) -> int:
        return subprocess.call(container["command"], cwd=tmp_path, env=environment | {"ZONE": zone})

    assert run("") != 0
    assert run("eu-west-1a") == 0
    assert tomllib.loads((tmp_path / "rack.toml").read_text()) == {"rack": "eu-west-1a"}
    path = r"jsonpath={.metadata.labels.topology\.kubernetes\.io/zone}"
    assert (tmp_path / "asked").read_text().split() == ["get", "node", "node-7", "--output", path]
