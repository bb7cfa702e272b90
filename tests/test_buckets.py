"""Photos and models in S3 give what the same files give on a disk, though the store fails."""

import hashlib
import io
import itertools
import json
import shutil
import subprocess
import threading
from collections import Counter

import onnx
import pytest
from PIL import Image

from buckets import Bucket, Gateway, environment, moto, seaweedfs
from fleets import DEMO_BUNDLE, ROOT, TAILCUT, wait_until
from test_tag import lines_in

pytestmark = pytest.mark.xdist_group("buckets")

NAMES = (f"bucket-{number}" for number in itertools.count())
PLAIN_KEYS = ["a b+c.png", "100%25.png", "q?x=1&y#z.png", "é 写真.png", "<a>&'\".png", " edge .png"]
ODD_KEYS = [*PLAIN_KEYS, "a//b.png", "/first.png", "first.png", "tab\t\x01.png", "x" * 900]


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with moto(tmp_path_factory.mktemp("moto")) as address:
        yield address


@pytest.fixture
def bucket(store):
    return Bucket(store, next(NAMES))


@pytest.fixture
def gateway(store, nodes, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    with Gateway(store) as gateway:
        ours = {name: value for name, value in nodes.environment.items() if "TAILCUT" in name}
        nodes.environment = environment(gateway.address) | ours | {"TMPDIR": str(scratch)}
        yield gateway


@pytest.fixture(scope="module")
def pngs(images):
    def png(image):
        Image.fromarray(image[0]).save(file := io.BytesIO(), "png")
        return file.getvalue()

    return [png(image) for image in images[:120]]


@pytest.fixture
def album(bucket, pngs):
    photos = {f"{number % 3}/{number}.png": png for number, png in enumerate(pngs)}
    bucket.put({f"photos/{path}": png for path, png in photos.items()})
    return photos


@pytest.fixture
def out(tmp_path):
    return tmp_path / "tags.jsonl"


def tag(fleet, source, out, *flags):
    return ["tag", source, f"--frontends={fleet.http}", f"--out={out}", *flags]


def with_stdin(nodes, command, text):
    return subprocess.run(
        [TAILCUT, *command], input=text, env=nodes.environment, capture_output=True, timeout=120
    )


def assert_tagged(out, photos):
    hashes = {path: hashlib.sha256(photo).hexdigest() for path, photo in photos.items()}
    lines = lines_in(out)
    assert {path: line["sha256"] for path, line in lines.items() if "classes" in line} == hashes
    return lines


def reads(gateway):
    return [it for it in gateway.requests if it.startswith("GET") and "?" not in it]


def test_each_object_gets_the_line_of_its_own_content_whatever_its_key(
    fleet, nodes, gateway, bucket, album, pngs, out
):
    album |= dict(zip(ODD_KEYS, pngs, strict=False))
    film = b"\0\0\0\x18ftypmp42\0\0\0\0mp42isom".ljust(2 << 20, b"\0")
    others = {"empty.png": b"", "film.mp4": film, "0/../first.png": pngs[50], "folder/": b""}
    bucket.put({f"photos/{key}": (album | others)[key] for key in [*ODD_KEYS, *others]})
    bucket.put({"photos-old/1.png": pngs[0]})
    nodes.run(*tag(fleet, f"{bucket.url}/photos", out, "--max-body-mb=1"))
    lines = assert_tagged(out, album)
    assert {path: line["reason"] for path, line in lines.items() if "error" in line} == {
        "empty.png": "bad_input",
        "film.mp4": "too_large",
        "0/../first.png": "unreadable",
    }


def test_a_second_run_reads_only_what_has_changed(fleet, nodes, gateway, bucket, album, pngs, out):
    nodes.run(*(command := tag(fleet, f"{bucket.url}/photos/", out)))
    changed = {"0/0.png": pngs[7], "new.png": pngs[8]}
    bucket.put({f"photos/{path}": png for path, png in changed.items()})
    gateway.requests.clear()
    assert "tagged 2 files" in nodes.run(*command).stderr
    assert sorted(reads(gateway)) == [f"GET /{bucket.name}/photos/{path}" for path in changed]
    assert_tagged(out, album | changed)


def test_the_lines_of_a_folder_hold_for_its_copy_in_a_bucket(
    fleet, nodes, gateway, bucket, pngs, out, tmp_path
):
    (folder := tmp_path / "photos").mkdir()
    for number in range(5):
        (folder / f"{number}.png").write_bytes(pngs[number])
    nodes.run(*tag(fleet, folder, out))
    before = out.read_bytes()
    assert "tagged 0 files" in nodes.run(*tag(fleet, bucket.put_folder("a", folder), out)).stderr
    assert out.read_bytes() == before


def test_tagging_a_bucket_carries_on_after_a_kill(fleet, nodes, gateway, bucket, album, out):
    released = threading.Event()
    gateway.fault = lambda request: released.wait(60) and None if "photos/2/" in request else None
    run = nodes.start(*(command := tag(fleet, f"{bucket.url}/photos", out)))
    wait_until(lambda: out.exists() and out.read_bytes().count(b"\n") == 80, "two albums")
    run.process.kill()
    run.process.wait()
    released.set()
    assert "tagged 40 files" in nodes.run(*command).stderr
    assert_tagged(out, album)


def test_each_request_may_fail_twice_in_any_way(fleet, nodes, gateway, bucket, album, out):
    faults = itertools.cycle([(503, "SlowDown"), "cut", "drop", (500, "InternalError"), "cut"])
    gateway.fault = lambda request: next(faults) if gateway.requests.count(request) < 3 else None
    nodes.run(*tag(fleet, f"{bucket.url}/photos", out))
    assert_tagged(out, album)


def test_an_object_that_is_replaced_as_it_is_read_is_left(fleet, nodes, gateway, bucket, pngs, out):
    bucket.put({"1.png": pngs[0]})

    def fault(request):
        if request.endswith("1.png") and len(reads(gateway)) == 2:
            bucket.put({"1.png": pngs[1]})
        return "cut" if request.endswith("1.png") and len(reads(gateway)) == 1 else None

    gateway.fault = fault
    result = nodes.run(*(command := tag(fleet, bucket.url, out)), check=False)
    assert result.returncode and "replaced" in result.stderr and not out.read_text()
    nodes.run(*command)
    assert_tagged(out, {"1.png": pngs[1]})


@pytest.mark.parametrize(
    ("where", "fault", "phrase"),
    [
        ("continuation-token", "drop", "has failed for"),
        ("photos/2/", (503, "ServiceUnavailable"), "has failed for"),
        ("photos/2/", (400, "ExpiredToken"), "renew your AWS keys"),
        ("photos/2/", (403, "AccessDenied"), "s3:GetObject"),
        ("photos/2/", (403, "InvalidObjectState"), "InvalidObjectState"),
        ("photos/2/", (404, "NoSuchKey"), "NoSuchKey"),
    ],
)
def test_a_store_that_fails_midway_costs_no_photo(
    fleet, nodes, gateway, bucket, album, out, where, fault, phrase
):
    gateway.fault = lambda request: fault if where in request else None
    result = nodes.run(*tag(fleet, f"{bucket.url}/photos", out, "--give-up-s=3"), check=False)
    assert result.returncode and phrase in result.stderr, result.stderr
    assert "error" not in out.read_text()
    gateway.fault = lambda request: None
    nodes.run(*tag(fleet, f"{bucket.url}/photos", out))
    assert_tagged(out, album)


def test_a_wrong_place_is_named_and_nothing_is_written(fleet, nodes, gateway, bucket, pngs, out):
    bucket.put({"photos/1.png": pngs[0]})
    for command, phrase in [
        (tag(fleet, "s3://no-such-bucket", out), "check the bucket's name"),
        (tag(fleet, "s3:///photos", out), "names no bucket"),
        (tag(fleet, f"{bucket.url}/photo", out), "there is nothing in"),
        (tag(fleet, bucket.url, f"{bucket.url}/tags.jsonl"), "pass `--out` a file"),
        (["deploy", f"{bucket.url}/model.onnx"], "neither a file"),
        (["deploy", f"{bucket.url}/photos"], "neither a file"),
        (["eval", DEMO_BUNDLE, f"--data={bucket.url}/photo"], "holds no images"),
        (["train", "--model=a.onnx", "--data=.", f"--out={bucket.url}/b"], "not written to S3"),
        (["train", f"--model={bucket.url}/a.onnx", "--data=.", f"--out={out}"], "neither a file"),
    ]:
        result = nodes.run(*command, check=False, cwd=out.parent)
        assert result.returncode and phrase in result.stderr, result.stderr
        assert not out.exists() and not (out.parent / "s3:").exists()


def test_stdin_names_files_and_objects(fleet, nodes, gateway, bucket, pngs, out, tmp_path):
    bucket.put({"a b.png": pngs[0]})
    photos = {f"{bucket.url}/a b.png": pngs[0], str(tmp_path / "é.png"): pngs[1]}
    (tmp_path / "é.png").write_bytes(pngs[1])
    missing = [f"{bucket.url}/gone.png", str(tmp_path / "gone.png")]
    text = "\ufeff" + "\r\n".join([*photos, "", *photos, *missing, str(tmp_path)])
    result = with_stdin(nodes, tag(fleet, "-", out), text.encode())
    assert result.returncode and all(f"left `{it}`" in result.stderr.decode() for it in missing)
    assert assert_tagged(out, photos)[str(tmp_path)]["reason"] == "unreadable"

    (broken := tmp_path / "line\nbreak.png").write_bytes(pngs[2])
    photos[str(broken)] = pngs[2]
    listed = "\0".join(photos).encode()
    for wrong in [listed, "\n".join(photos).encode("utf-16")]:
        assert b"not a list of paths" in with_stdin(nodes, tag(fleet, "-", out), wrong).stderr
    gateway.requests.clear()
    assert with_stdin(nodes, tag(fleet, "-", out, "--null"), listed).returncode == 0
    assert assert_tagged(out, photos) and not reads(gateway)


def deployed(nodes, source, store):
    return nodes.run("deploy", source, f"--store={nodes.folder / store}").stdout.splitlines()[0]


def test_a_model_is_deployed_with_all_that_lies_beside_it(nodes, gateway, bucket, tmp_path):
    models = tmp_path / "models"
    shutil.copytree(DEMO_BUNDLE, models / "bundle")
    labels = {"id2label": {str(number): f"class {number}" for number in range(10)}}
    for path, config in [("triton/10/model.onnx", "triton/10"), ("hub/onnx/model.onnx", "hub")]:
        (models / path).parent.mkdir(parents=True)
        weights = {"save_as_external_data": True, "location": "model.onnx.data"}
        onnx.save(onnx.load(DEMO_BUNDLE / "model.onnx"), models / path, **weights)
        (models / config / "config.json").write_text(json.dumps(labels))
    (models / "triton/9").mkdir()
    for unread in ["triton/9/model.onnx", "hub/pytorch_model.bin", "hub/onnx/model_fp16.onnx"]:
        (models / unread).write_text("unread")
    url = bucket.put_folder("models", models)
    gateway.fault = lambda request: "cut" if Counter(reads(gateway))[request] == 1 else None
    sources = ["bundle", "bundle/model.onnx", "triton", "hub/", "hub/onnx/model.onnx"]
    for number, source in enumerate(sources):
        on_disk = deployed(nodes, models / source, f"disk-{number}")
        assert deployed(nodes, f"{url}/{source}", f"s3-{number}") == on_disk
    assert not [it for it in reads(gateway) if "/9/" in it or "pytorch" in it or "fp16" in it]

    for refused, phrase in [("config.json", "s3:GetObject"), ("list-type", "s3:ListBucket")]:
        gateway.fault = lambda request, it=refused: (403, "AccessDenied") if it in request else None
        result = nodes.run("deploy", f"{url}/hub/onnx/model.onnx", check=False)
        assert result.returncode and phrase in result.stderr, result.stderr
    assert not list((tmp_path / "scratch").iterdir())


def test_eval_and_train_read_a_bucket_and_leave_no_copy(
    nodes, gateway, bucket, album, pngs, tmp_path
):
    for path, png in album.items():
        (file := tmp_path / "photos" / path).parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(png)
    (abandoned := tmp_path / "scratch/tailcut-s3-copy-old/bucket").mkdir(parents=True)

    def measured(bundle, data):
        summary = json.loads(nodes.run("eval", bundle, f"--data={data}", "--json").stdout)
        return [summary[it] for it in ("images", "base_top1", "agreement", "agreement_one_class")]

    bundle, photos = bucket.put_folder("bundle", DEMO_BUNDLE), f"{bucket.url}/photos"
    assert measured(bundle, photos) == measured(DEMO_BUNDLE, tmp_path / "photos")
    odd = [*ODD_KEYS, "x" * 900 + ".png", "first.png/inside.png", "../../../../out.png"]
    bucket.put({f"photos/{key}": pngs[0] for key in odd})
    assert measured(bundle, photos)[0] == len(album) + len(odd) - 3

    idx = bucket.put_folder("idx", ROOT / "demo/images")
    assert measured(DEMO_BUNDLE, idx) == measured(DEMO_BUNDLE, ROOT / "demo/images")

    flags = [f"--model={bundle}/model.onnx", f"--data={photos}", f"--out={tmp_path}/new"]
    nodes.run("train", *flags, "--weights=none", "--threads=2")
    assert (tmp_path / "new/manifest.json").exists()
    assert not abandoned.exists() and not list((tmp_path / "scratch").glob("tailcut-s3-*"))


def test_a_store_that_checks_signatures_and_rights(fleet, nodes, pngs, out, tmp_path):
    with seaweedfs(tmp_path) as address:
        bucket = Bucket(address, "photos")
        photos = dict(zip(PLAIN_KEYS, pngs, strict=False))
        photos |= {f"many/{number}.png": pngs[number % 100] for number in range(1010)}
        bucket.put({f"a+b c/{key}": png for key, png in photos.items()})
        command = tag(fleet, f"{bucket.url}/a+b c", out)
        for key, phrase in [
            ("stranger", "your AWS keys"),
            ("reader", "s3:ListBucket"),
            ("lister", "s3:GetObject"),
        ]:
            nodes.environment = environment(address, key)
            result = nodes.run(*command, check=False)
            assert result.returncode and phrase in result.stderr, result.stderr
        nodes.environment = environment(address)
        nodes.run(*command)
        lines = assert_tagged(out, photos)
        assert "tagged 0 files" in nodes.run(*command).stderr and lines_in(out) == lines

        url = bucket.put_folder("bundle", DEMO_BUNDLE)
        assert deployed(nodes, url, "s3") == deployed(nodes, DEMO_BUNDLE, "disk")


def test_a_model_does_not_take_the_weights_of_another_beside_it(nodes, gateway, bucket, tmp_path):
    model = onnx.load(DEMO_BUNDLE / "model.onnx")
    onnx.save(model, tmp_path / "a.onnx", save_as_external_data=True, location="a.onnx.data")
    graph = (tmp_path / "a.onnx").read_bytes()
    bucket.put({"renamed.onnx": graph, "a.onnx.data": (tmp_path / "a.onnx.data").read_bytes()})
    nodes.run("deploy", f"{bucket.url}/renamed.onnx", "--form=logits")

    bucket.put({"a.onnx": (DEMO_BUNDLE / "model.onnx").read_bytes()})
    flags = "--form=logits", "--version=2"
    said = nodes.run("deploy", f"{bucket.url}/renamed.onnx", *flags, check=False).stderr
    assert "not named as its weights" in said


def test_a_url_with_a_wrong_bucket_leaves_only_itself(fleet, nodes, gateway, bucket, pngs, out):
    bucket.put({"a.png": pngs[0]})
    wrong = ["s3://no-such-bucket/a.png", "s3:///a.png"]
    text = "\n".join([*wrong, f"{bucket.url}/a.png"])
    result = with_stdin(nodes, tag(fleet, "-", out), text.encode())
    assert result.returncode and all(f"left `{it}`" in result.stderr.decode() for it in wrong)
    assert_tagged(out, {f"{bucket.url}/a.png": pngs[0]})
