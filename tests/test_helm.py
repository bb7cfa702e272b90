"""The chart, rendered by Helm's own engine and held to Kubernetes' schemas.

`make test-kubernetes` runs it on a cluster.
"""

import json
import os
import re
import subprocess
import tomllib

import helm_python as helm
import kubernetes_validate
import pytest
import yaml

from clients import INFER, json_request, request
from etcd import own_host
from fleets import DEMO_BUNDLE, ROOT, Fleet, copy_of, wait_until
from monitoring import get, is_ready

CHART = ROOT / "deploy/helm/tailcut"
REQUIRED = {"image": {"repository": "example.com/tailcut"}, "store": "etcd://etcd:2379"}
INSECURE = REQUIRED | {"security": {"insecure": True}}
SECRETS = {f"{name}Secret": name for name in ["server", "frontend", "edge", "tokens", "operator"]}
BUNDLE = {"volume": {"persistentVolumeClaim": {"claimName": "c"}}, "model": "fashion", "version": 2}
TRITON = yaml.safe_load(CHART.with_name("triton.yaml").read_text())
FAST = {"matchExpressions": [{"key": "fast", "operator": "Exists"}]}
POD_EXTRAS = {
    "affinity": {
        "nodeAffinity": {
            "requiredDuringSchedulingIgnoredDuringExecution": {"nodeSelectorTerms": [FAST]}
        }
    },
    "priorityClassName": "serving",
    "runtimeClassName": "nvidia",
    "podAnnotations": {"team": "photos"},
    "podLabels": {"team": "photos"},
    "volumes": [{"name": "audit", "emptyDir": {}}],
    "volumeMounts": [{"name": "audit", "mountPath": "/audit"}],
}
AUTOSCALING = {"enabled": True, "replicasRemoved": True}
EVERYTHING = REQUIRED | {
    "security": SECRETS,
    "rack": {"nodeLabel": "example.com/rack"},
    "zone": {"nodeLabel": "topology.kubernetes.io/zone"},
    "bundleClaim": "bundles",
    "env": {"AWS_REGION": "eu-west-1", "AWS_ALLOW_HTTP": True},
    "envFrom": [{"secretRef": {"name": "s3"}}],
    "bundle": BUNDLE,
    "server": TRITON["server"] | {"autoscaling": AUTOSCALING},
    "frontend": {"flags": {"max-connections": 1_000_000}, "maxUnavailable": 0} | POD_EXTRAS,
}
OWN_ETCD = {"store": "", "etcd": {"enabled": True, "secret": "etcd"}}


def render(values: dict) -> list[dict]:
    with helm.Chart.load(CHART) as chart:
        files = chart.render(values, name="photos", namespace="serving")
    texts = [text for name, text in files.items() if name.endswith(".yaml")]
    return [resource for text in texts for resource in yaml.safe_load_all(text) if resource]


def only(values: dict, kind: str) -> dict:
    [resource] = [resource for resource in render(values) if resource["kind"] == kind]
    return resource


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
@pytest.mark.parametrize(
    "values",
    [INSECURE, EVERYTHING, INSECURE | OWN_ETCD, EVERYTHING | OWN_ETCD],
    ids=["least", "most", "etcd", "secure-etcd"],
)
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


@pytest.mark.parametrize("role", ["server", "frontend"])
def test_a_pod_takes_the_users_additions(role):
    values = INSECURE | {role: POD_EXTRAS}
    spec = pod(values, role)
    for key in ["affinity", "priorityClassName", "runtimeClassName"]:
        assert spec[key] == POD_EXTRAS[key]
    assert POD_EXTRAS["volumes"][0] in spec["volumes"]
    assert POD_EXTRAS["volumeMounts"][0] in spec["containers"][0]["volumeMounts"]
    pods = [r["spec"]["template"]["metadata"] for r in render(values) if r["kind"] == "Deployment"]
    [marked] = [it for it in pods if it["labels"].get("team") == "photos"]
    assert marked["labels"]["app.kubernetes.io/component"] == role
    assert {"team", "prometheus.io/port"} <= marked["annotations"].keys()


def test_every_pod_meets_the_restricted_pod_security_standard():
    allowed_volumes = {"configMap", "csi", "downwardAPI", "emptyDir", "ephemeral"}
    allowed_volumes |= {"persistentVolumeClaim", "projected", "secret"}
    names = set()
    for owner in [
        r
        for r in render(EVERYTHING | OWN_ETCD)
        if r["kind"] in ["Deployment", "Job", "StatefulSet", "Pod"]
    ]:
        spec = owner["spec"].get("template", owner)["spec"]
        assert not {"hostNetwork", "hostPID", "hostIPC"} & spec.keys()
        assert all(volume.keys() - allowed_volumes == {"name"} for volume in spec["volumes"])
        for container in spec["containers"] + spec.get("initContainers", []):
            names.add(container["name"])
            context = spec["securityContext"] | container.get("securityContext", {})
            assert context["runAsNonRoot"] and context["runAsUser"] != 0
            assert context["seccompProfile"]["type"] == "RuntimeDefault"
            assert context["allowPrivilegeEscalation"] is False
            assert context["capabilities"] == {"drop": ["ALL"]}
            assert not {"privileged", "procMount", "seLinuxOptions", "sysctls"} & context.keys()
            assert not any("hostPort" in port for port in container.get("ports", []))
    assert names >= {
        "server",
        "frontend",
        "backend",
        "node-labels",
        "deploy",
        "rollout",
        "etcd",
        "test",
    }


def test_the_autoscaler_keeps_the_spare_and_alone_sets_the_number_of_servers():
    scaler = only(EVERYTHING, "HorizontalPodAutoscaler")["spec"]
    # Kestrel's traffic keeps 384 servers fully busy, and it has 750.
    assert scaler["metrics"][0]["pods"]["target"]["averageValue"] == "520m"
    unset = [r for r in render(EVERYTHING) if r["kind"] == "Deployment"]
    unset = [r["metadata"]["name"] for r in unset if "replicas" not in r["spec"]]
    assert unset == [scaler["scaleTargetRef"]["name"]]


@pytest.mark.parametrize("role", ["server", "frontend"])
def test_turning_autoscaling_on_in_a_template_drops_no_count_of_pods(role):
    with pytest.raises(helm.HelmError, match=f"set {role}.autoscaling.replicasRemoved=true"):
        render(INSECURE | {role: {"autoscaling": {"enabled": True}}})


def test_helm_test_sees_the_orders_that_nodes_see():
    test, server = only(EVERYTHING, "Pod")["spec"], pod(EVERYTHING, "server")
    for find in [lambda it: it["volumes"], lambda it: it["containers"][0]["volumeMounts"]]:
        [bundles] = [it for it in find(server) if it["name"] == "bundles"]
        assert bundles in find(test)


def test_frontends_scale_on_their_own_demand():
    values = INSECURE | {"frontend": {"autoscaling": AUTOSCALING}}
    scaler = only(values, "HorizontalPodAutoscaler")["spec"]
    pods = scaler["metrics"][0]["pods"]
    assert pods["metric"]["name"] == "tailcut_frontend_demand"
    assert pods["target"]["averageValue"] == "500m"
    unset = [r for r in render(values) if r["kind"] == "Deployment" and "replicas" not in r["spec"]]
    assert [r["metadata"]["name"] for r in unset] == [scaler["scaleTargetRef"]["name"]]


def assert_serving(nodes, version: int):
    [model] = json.loads(nodes.run("status", "--json").stdout)["models"]
    assert (model["current"], model["rollout"]) == (str(version), None)


def run_job(nodes, version: int, env=None, **changes) -> str:
    """Plays the kubelet, with folders for volumes."""
    bundle = BUNDLE | {"path": str(version), "version": version, "store": f"{nodes.folder}/s3"}
    bundle |= {"rolloutFlags": {"hold-s": 0}} | changes
    job = only(INSECURE | {"bundle": bundle, "env": env or {}}, "Job")
    spec = job["spec"]["template"]["spec"]
    for container in spec["initContainers"] + spec["containers"]:
        nodes.run(*[it.replace("/source", str(DEMO_BUNDLE.parent)) for it in container["args"]])
    assert_serving(nodes, version)
    return job["metadata"]["name"]


def test_the_job_deploys_a_first_version_and_then_rolls_out_another(nodes):
    first = run_job(nodes, 1)
    nodes.server().ready()
    assert run_job(nodes, 2) != first == run_job(nodes, 1)


@pytest.mark.parametrize(("version", "by_a_job"), [(1, ["--once=1"]), (2, ["--once=1"]), (2, [])])
def test_the_job_has_the_last_word_over_a_canary(nodes, tmp_path, version, by_a_job):
    run_job(nodes, 1)
    nodes.server().ready()
    nodes.run("deploy", copy_of(DEMO_BUNDLE, tmp_path / "third", version="3"))
    nodes.run("rollout", "start", "3", "--manual", *by_a_job)
    run_job(nodes, version)


def test_the_job_takes_flags_and_resources_for_deploy(nodes):
    with pytest.raises(AssertionError, match="'soon' for '--answers-timeout-s"):
        run_job(nodes, 1, deployFlags={"answers-timeout-s": "soon"})
    run_job(nodes, 1, deployFlags={"no-known-answers": True})
    bundle = BUNDLE | {"resources": {"requests": {"memory": "3Gi"}}}
    spec = only(EVERYTHING | {"bundle": bundle}, "Job")["spec"]["template"]["spec"]
    assert spec["initContainers"][0]["resources"] == {"requests": {"cpu": 1, "memory": "3Gi"}}


def test_only_another_attempt_brings_back_a_version_that_was_rolled_back(nodes):
    run_job(nodes, 1)
    nodes.server().ready()
    job = run_job(nodes, 2)
    nodes.run("rollout", "rollback")
    with pytest.raises(AssertionError, match="version 2 is not serving"):
        run_job(nodes, 2, env={"TZ": "UTC"})
    assert_serving(nodes, 1)
    assert run_job(nodes, 2, attempt=2) != job
    nodes.run("undeploy", "fashion/2", "--force")
    with pytest.raises(AssertionError, match="version 2 is not serving"):
        run_job(nodes, 2, attempt=2)
    assert_serving(nodes, 1)
    run_job(nodes, 1, attempt=2)


@pytest.mark.parametrize("mistake", [{"path": "2"}, {"model": "shoes"}])
def test_the_job_refuses_a_bundle_that_the_values_do_not_name(nodes, mistake):
    run_job(nodes, 1)
    with pytest.raises(AssertionError, match="of `fashion`, not version `1` of"):
        run_job(nodes, 1, **mistake)


@pytest.mark.parametrize("values", [INSECURE, EVERYTHING], ids=["least", "most"])
def test_a_servers_machine_is_its_node_and_not_its_pod(values):
    assert variables(values, "server")["TAILCUT_MACHINE"] == "spec.nodeName"


def test_helm_test_fails_while_another_version_serves_than_the_values_name(nodes):
    def check(version):
        bundle = BUNDLE | {"version": version, "store": "s3://models"}
        [container] = only(INSECURE | {"bundle": bundle}, "Pod")["spec"]["containers"]
        return nodes.run(*container["args"], check=False).stderr

    run_job(nodes, 1)
    nodes.server().ready()
    nodes.frontend()
    wait_until(lambda: not check(1), "a sound fleet")
    assert "fashion/2 is not serving" in check(2)


def test_a_frontend_is_probed_where_no_client_connects():
    [container] = pod(EVERYTHING, "frontend")["containers"]
    for probe in ["livenessProbe", "readinessProbe"]:
        assert container[probe]["httpGet"]["port"] == "metrics"


def test_a_frontends_limit_covers_what_clients_can_make_it_use(nodes):
    usage = nodes.run("frontend", "--help").stdout
    heif_mb = int(re.search(r"--max-heif-mb <.*?default: (\d+)", usage, re.DOTALL)[1])
    [container] = pod(INSECURE, "frontend")["containers"]
    limit = container["resources"]["limits"]["memory"]
    assert int(limit.removesuffix("Gi")) * 1024 >= 512 + 3 * heif_mb


def test_a_frontend_has_time_to_drain():
    environment = variables(EVERYTHING, "frontend")
    grace_s = pod(EVERYTHING, "frontend")["terminationGracePeriodSeconds"]
    assert grace_s * 1000 > int(environment["TAILCUT_DRAIN_MS"]) + 60_000
    assert int(environment["TAILCUT_DRAIN_MS"]) >= 35_000, "DNS names it for 30 s more"


@pytest.mark.parametrize(
    "values, complaint",
    [
        (REQUIRED, "security.insecure"),
        (INSECURE | {"store": ""}, "set store"),
        (INSECURE | {"etcd": {"enabled": True}}, "not both"),
        (EVERYTHING | {"store": "", "etcd": {"enabled": True}}, "etcd.secret"),
        (INSECURE | {"server": {"resources": {"limits": {"cpu": 2}}}}, "CPU limit"),
        (INSECURE | {"sever": {"replicas": 30}}, "sever"),
        (INSECURE | {"frontend": {"deadlineMS": 40}}, "deadlineMS"),
        (INSECURE | {"server": {"resources": {"request": {"cpu": 2}}}}, "request"),
        (INSECURE | {"server": {"backend": {"image": "triton", "comand": []}}}, "comand"),
        (INSECURE | {"server": {"lanes": "many"}}, "lanes"),
        (INSECURE | {"bundle": BUNDLE}, "bundle.store"),
        (EVERYTHING | {"security": SECRETS | {"operatorSecret": ""}}, "operatorSecret"),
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


def test_the_rack_and_the_zone_come_from_the_nodes_labels(tmp_path):
    [container] = [
        c for c in pod(EVERYTHING, "server")["initContainers"] if c["name"] == "node-labels"
    ]
    kubectl = tmp_path / "kubectl"
    kubectl.write_text('#!/bin/sh\nprintf "%s " "$@" > asked; printf "$ZONE"')
    kubectl.chmod(0o755)
    environment = {entry["name"]: entry.get("value", "node-7") for entry in container["env"]}
    environment["PATH"] = f"{tmp_path}:{os.environ['PATH']}"

    def run(zone: str) -> int:
        return subprocess.call(container["command"], cwd=tmp_path, env=environment | {"ZONE": zone})

    assert run("") != 0
    assert run("eu-west-1a") == 0
    assert tomllib.loads((tmp_path / "node.toml").read_text()) == dict.fromkeys(
        ["rack", "zone"], "eu-west-1a"
    )
    path = r"jsonpath={.metadata.labels.topology\.kubernetes\.io/zone}"
    assert (tmp_path / "asked").read_text().split() == ["get", "node", "node-7", "--output", path]


def test_a_caller_gets_a_proxy_as_its_sidecar(nodes):
    app = {"name": "app", "image": "example.com/photos"}
    secured = EVERYTHING | {"caller": {"containers": [app], "proxy": {"caSecret": "edge"}}}
    for values, scheme in [
        (INSECURE | {"caller": {"containers": [app]}}, ""),
        (secured, "https://"),
    ]:
        for resource in render(values):
            kubernetes_validate.validate(resource, "1.29", strict=True)
        spec = pod(values, "caller")
        proxy = spec["initContainers"][-1]
        assert (spec["containers"], proxy["restartPolicy"]) == ([app], "Always")
        assert f"--frontends={scheme}photos-tailcut-each.serving.svc:8000" in proxy["args"]
        assert [it["name"] for it in proxy["volumeMounts"]] == [
            it["name"] for it in spec["volumes"]
        ]
        nodes.run(*proxy["args"], "--help")
    with pytest.raises(Exception, match="caSecret"):
        render(EVERYTHING | {"caller": {"containers": [app]}})


def test_triton_does_not_round_to_tf32():
    triton = pod(EVERYTHING, "server")["initContainers"][-1]
    assert {"name": "NVIDIA_TF32_OVERRIDE", "value": "0"} in triton["env"]


@pytest.mark.parametrize("role", ["server", "frontend"])
def test_the_zone_is_the_one_that_kubernetes_gives_the_pod(role):
    label = "metadata.labels['topology.kubernetes.io/zone']"
    assert variables(INSECURE, role)["TAILCUT_ZONE"] == label
    assert not pod(INSECURE, role)["automountServiceAccountToken"]
    for values in [EVERYTHING, INSECURE | {"zone": {"enabled": False}}]:
        assert "TAILCUT_ZONE" not in variables(values, role)


def test_the_job_goes_back_to_a_version_with_no_canary(nodes):
    run_job(nodes, 1)
    nodes.server().ready()
    run_job(nodes, 2)
    run_job(nodes, 1, rolloutFlags={"hold-s": 3000})
    assert "rolled back 2 -> 1" in nodes.run("status").stdout
    # The version that was left gets its canary again.
    nodes.run("rollout", "start", "2", "--back-at-once", "--manual")
    assert "canary at 10%" in nodes.run("status").stdout


def test_a_job_that_failed_to_go_back_does_so_when_it_runs_again(nodes):
    run_job(nodes, 1)
    server = nodes.server()
    server.ready()
    run_job(nodes, 2)
    server.process.terminate()
    server.process.wait()
    with pytest.raises(AssertionError, match="going back was stopped"):
        run_job(nodes, 1, rolloutFlags={"load-timeout-s": 1})
    nodes.server().ready()
    run_job(nodes, 1)


def test_helm_test_passes_only_on_a_fleet_that_serves(nodes):
    [container] = only(INSECURE, "Pod")["spec"]["containers"]

    def fault() -> str:
        return nodes.run(*container["args"], check=False).stderr

    nodes.run("deploy", DEMO_BUNDLE)
    assert "no server has loaded `fashion`" in fault()
    nodes.server().ready()
    assert "no frontend is running" in fault()
    nodes.frontend()
    wait_until(lambda: not fault(), "the check to pass")


def test_only_the_frontends_ports_are_open_to_every_pod():
    policies = [r["spec"] for r in render(INSECURE | OWN_ETCD) if r["kind"] == "NetworkPolicy"]
    rules = [rule for policy in policies for rule in policy["ingress"]]
    ports = [(port["port"], bool(rule.get("from"))) for rule in rules for port in rule["ports"]]
    assert set(ports) == {(8000, False), (8001, False), (7000, True), (9100, True), (2379, True)}


def test_a_proxy_is_ready_for_its_probe_once_it_reaches_a_frontend(nodes):
    frontend, probes = (f"{own_host()}:{port}" for port in (18000, 19101))
    flags = [f"--frontends={frontend}", "--http=127.0.0.1:0"]
    nodes.start("proxy", *flags, TAILCUT_METRICS_ADDRESS=probes).ready()
    assert "tailcut_proxy_frontends_ready" in get(probes, "/metrics")
    assert not is_ready(probes, "/ready")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    nodes.frontend(http=frontend)
    wait_until(lambda: is_ready(probes, "/ready"), "the proxy")


def test_another_environment_gives_another_job():
    values = INSECURE | {"bundle": BUNDLE | {"store": "s3://bucket/prefix"}}
    jobs = [only(values | {"env": env}, "Job") for env in ({}, {"TZ": "UTC"})]
    assert len({job["metadata"]["name"] for job in jobs}) == 2
