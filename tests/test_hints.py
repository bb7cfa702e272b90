"""Hints work when they are pasted into a shell, with the store given by its flag alone."""

import json
import os
import re
import subprocess
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest
import tritonclient.http

from clients import request
from fleets import DEMO_BUNDLE, TAILCUT, copy_of, wait_until
from monitoring import metric
from tailcut.client import Client, Refused
from test_train_derived import Mobile, export
from test_tune import SCALING, Residual, photos  # noqa: F401
from variants import ending_in, node

REAL_PHOTOS = os.environ.get("TAILCUT_TEST_PHOTOS")


@pytest.fixture
def paste(nodes, tmp_path):
    """Runs a line in a shell, and returns its exit status and all that it printed."""
    environment = {k: v for k, v in nodes.environment.items() if k != "TAILCUT_STORE"}
    environment["PATH"] = f"{Path(TAILCUT).parent}:{environment['PATH']}"

    def run(line: str, may_fail=False) -> tuple[int, str]:
        assert "--force" not in line
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        done = subprocess.run(line, shell=True, cwd=tmp_path, env=environment, **options)
        print(f"$ {line}\n{done.stdout}")
        assert may_fail or not done.returncode, done.stdout
        return done.returncode, done.stdout

    return run


def hinted(said: str, start: str) -> str:
    return re.search(rf"`(tailcut {start}[^`]*)`", said)[1]


@contextmanager
def traffic(frontend, photos: list[Path]):  # noqa: F811
    ended = threading.Event()

    def send():
        while not ended.wait(0.02):
            photos.append(photos.pop(0))
            request(frontend, "/classify", photos[0].read_bytes())

    (sender := threading.Thread(target=send)).start()
    try:
        yield
    finally:
        ended.set()
        sender.join()


def mirror_and_promote(paste, said: str, store: str) -> None:
    _, said = paste(hinted(said, "rollout start[^`]* --mirror"))

    def compared() -> bool:
        found = re.search(r"agree on \d+ of (\d+) queries", paste(f"tailcut status {store}")[1])
        return bool(found) and int(found[1]) >= 20

    wait_until(compared, "the mirror to compare answers")
    paste(hinted(said, "rollout promote"))


@pytest.mark.parametrize("model", ["small", "ResNet-50"])
def test_hints_lead_from_a_slow_model_to_a_promoted_one_in_int8(
    nodes,
    paste,
    photos,  # noqa: F811
    tmp_path,
    model,
):
    if model == "small":
        (folder := tmp_path / "my models").mkdir()
        source = f"'{export(folder, Residual())}' {' '.join(SCALING)} --name=net"
    elif REAL_PHOTOS:
        source, photos = "hf://microsoft/resnet-50 --name=net", Path(REAL_PHOTOS)
    else:
        pytest.skip("it takes minutes and the hub; set TAILCUT_TEST_PHOTOS to 1,000 real photos")
    store = f"--store {tmp_path}/store"
    # On any machine, the deadline is then one that the model cannot meet.
    takes_ms = float(
        re.search(r"takes ([\d.]+) ms", paste(f"tailcut deploy {source} {store}")[1])[1]
    )
    paste(f"tailcut configure net --default-deadline-ms {int(0.9 * takes_ms)} {store}")
    _, said = paste(f"tailcut deploy {source} {store}")
    for server in [nodes.server(lanes=1) for _ in range(2)]:
        server.ready()
    frontend = nodes.frontend(policy="auto")

    failed, said = paste(hinted(said, "tune").replace("PHOTOS", str(photos)), may_fail=True)
    if failed:
        _, said = paste(hinted(said, "tune"))
    deploy, rollout, *rest = re.findall(r"^  (tailcut .*)", said, re.MULTILINE)
    # `deploy` offers a mirror in place of this one.
    assert rollout.startswith("tailcut rollout start int8-")
    _, said = paste(deploy)
    with traffic(frontend, sorted(x for x in photos.rglob("*") if x.is_file())):
        mirror_and_promote(paste, said, store)
    for line in rest:
        paste(line)
    [model] = json.loads(nodes.run("status", "--json").stdout)["models"]
    assert model["current"].startswith("int8-") and not model["rollout"]


def test_a_mirror_compares_answers_though_the_old_version_misses_every_deadline(
    nodes, paste, tmp_path
):
    store = f"--store {tmp_path}/store"
    paste(f"tailcut deploy {DEMO_BUNDLE} {store}")
    _, said = paste(f"tailcut deploy {copy_of(DEMO_BUNDLE, tmp_path / '2', version='2')} {store}")
    nodes.server("--inject-median-ms=100").ready()
    frontend, photo = nodes.frontend(deadline_ms=20), DEMO_BUNDLE.parents[1] / "photo.jpg"
    assert request(frontend, "/classify", photo.read_bytes())[1]["reason"] == "deadline"
    with traffic(frontend, [photo]):
        mirror_and_promote(paste, said, store)
    assert (
        request(frontend, "/classify?timeout=20000000", photo.read_bytes())[1]["model_version"]
        == "2"
    )


@pytest.mark.parametrize(("factor", "agrees"), [(1.05, True), (-1, False)])
def test_a_mirror_takes_nearly_the_same_embedding_for_the_same(
    nodes,
    photos,  # noqa: F811
    tmp_path,
    factor,
    agrees,
):
    for version, finish in [("1", lambda x: x), ("2", lambda x: factor * x)]:
        model = export(tmp_path, Mobile(finish))
        nodes.run("deploy", model, *SCALING, "--form=embedding", "--version", version)
    nodes.server().ready()
    frontend = nodes.frontend()
    nodes.run("rollout", "start", "2", "--mirror=1")

    def compared():
        request(frontend, "/embed", (photos / "0.png").read_bytes())
        return re.search(r"agree on (\d+) of ([1-9]\d*) queries", nodes.run("status").stdout)

    agreed, count = wait_until(compared, "a comparison").groups()
    assert agreed == (count if agrees else "0")


def test_the_python_client_takes_the_deadline_that_is_configured(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("configure", "fashion", "--default-deadline-ms=20000")
    nodes.server("--inject-median-ms=300").ready()
    frontend = nodes.frontend(deadline_ms=60)
    with Client(frontend.http, "fashion") as client:

        def is_answered() -> bool:
            try:
                return client.infer(images[:1]).kind == "exact"
            except Refused:
                return False

        wait_until(is_answered, "an answer after more than 60 ms")
        with pytest.raises(Refused):
            client.infer(images[:1], deadline=0.06)
        nodes.run("configure", "fashion", "--default-deadline-ms=50")
        wait_until(lambda: not is_answered(), "the shorter deadline")


def test_a_model_with_no_labels_or_embedding_is_sent_only_to_infer(nodes, photos, tmp_path):  # noqa: F811
    ending = [node("Einsum", ["raw", "raw"], ["boxes"], equation="ni,nj->nij")]
    model = ending_in(tmp_path / "detector.onnx", ending, ["boxes"], export(tmp_path, Mobile()))
    nodes.run("deploy", model, *SCALING, "--no-model-config")
    nodes.server().ready()
    frontend = nodes.frontend()
    for route in ["/classify", "/embed"]:
        said = request(frontend, route, (photos / "0.png").read_bytes())[1]["error"]
        assert re.findall(r"/v2/\S+", said) == ["/v2/models/detector/infer"]


def test_eval_gives_the_accuracy_of_a_bundle_with_no_parity_model(nodes, photos, tmp_path):  # noqa: F811
    for photo in photos.iterdir():
        (folder := tmp_path / "sorted" / str(int(photo.stem) % 3)).mkdir(
            exist_ok=True, parents=True
        )
        (folder / photo.name).write_bytes(photo.read_bytes())
    train = ["train", "--model", export(tmp_path, Mobile()), "--data", photos, *SCALING]
    nodes.run(*train, "--weights=none", "--serve=int8", "--out", out := tmp_path / "out")
    result = json.loads(nodes.run("eval", out, "--data", tmp_path / "sorted", "--json").stdout)
    assert (result["images"], result["base_top1"]) == (120, 1)
    assert "named after its class" in nodes.run("eval", out, "--data", photos, check=False).stderr


def test_deploy_goes_by_the_frontends_deadline(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.frontend(deadline_ms=230)
    said = nodes.run("deploy", DEMO_BUNDLE / "model.onnx", "--name=bare").stderr
    assert "of a 230 ms deadline" in said


def test_a_slow_bundle_in_int8_is_not_sent_to_tune(nodes, photos, tmp_path):  # noqa: F811
    model, bundle = export(tmp_path, Residual()), tmp_path / "int8"
    flags = ["--serve=int8", "--weights=none", "--name=net", *SCALING]
    nodes.run("train", f"--model={model}", f"--data={photos}", f"--out={bundle}", *flags)
    nodes.run("deploy", bundle)
    nodes.run("configure", "net", "--default-deadline-ms=1")
    said = nodes.run("deploy", bundle).stderr
    assert "allow a longer deadline" in said and "tailcut tune" not in said


def test_errors_name_only_what_would_help(nodes, tmp_path):
    assert "write `hf://timm/net`" in nodes.run("deploy", "timm/net", check=False).stderr
    vector = nodes.run("deploy", DEMO_BUNDLE / "model.onnx", "--name=v", "--form=embedding")
    assert "labels" not in vector.stderr
    (store := tmp_path / "state/store").mkdir(parents=True)
    (store / "ledger.xls").touch()
    said = nodes.run("up", f"--state={store.parent}", check=False).stderr
    assert "pass a new folder to `--state`" in said and "--store" not in said


def test_tritonclient_can_ask_for_background_work(start_fleet, images):
    fleet = start_fleet(policy="plain")
    tensor = tritonclient.http.InferInput("image", [1, 1, 28, 28], "UINT8")
    with tritonclient.http.InferenceServerClient(fleet.http) as client:
        client.infer("fashion", [tensor.set_data_from_numpy(images[:1])], priority="background")
    assert metric(fleet.http, "tailcut_queries_total", priority="background", kind="exact") == 1
