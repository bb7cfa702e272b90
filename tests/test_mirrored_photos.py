"""A mirror reports the agreement that clients would see, however each version prepares inputs."""

import base64
import json
import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from PIL import Image

from clients import INFER, Triton, request
from fleets import DEMO_BUNDLE, copy_of, wait_until
from test_photos import mirror, tensors
from test_pixels import saved
from test_triton_api import stream


def mirror_a_crop_by_a_squeeze(nodes, *flags):
    for version, resize in [("1", "crop"), ("2", "squeeze")]:
        names = ["--name=fashion", f"--version={version}", "--form=logits"]
        nodes.run("deploy", DEMO_BUNDLE / "model.onnx", *names, f"--resize={resize}")
    return start_mirror(nodes, flags=flags)


def start_mirror(nodes, flags=()):
    nodes.server().ready()
    fleet = nodes.frontend(flags=flags)
    nodes.run("rollout", "start", "2", "--mirror=1")
    return fleet


def agreement(nodes) -> tuple[int, int]:
    found = re.search(r"agree on (\d+) of (\d+)", nodes.run("status").stdout)
    return (int(found[1]), int(found[2])) if found else (0, 0)


def photo_of(image: np.ndarray, side=112) -> bytes:
    return saved("PNG", Image.fromarray(image[0]).resize((side, side)))


def send_by(route: str, fleet, photos: list[bytes]):
    batch = np.array(photos, object)
    if route == "classify":
        assert {request(fleet, "/classify", photo)[0] for photo in photos} == {200}
    elif route == "base64":
        data = [base64.b64encode(photo).decode() for photo in photos]
        tensor = {"name": "image", "datatype": "BYTES", "shape": [len(data)], "data": data}
        assert request(fleet, INFER, {"inputs": [tensor]})[0] == 200
    elif route == "stream":
        with stream(fleet) as (send, receive):
            send(batch)
            assert not receive()[1]
    else:
        with Triton(fleet, route) as triton:
            triton.infer(batch)


def test_each_version_prepares_a_mirrored_photo_in_its_own_way(nodes, images):
    fleet, photos = mirror_a_crop_by_a_squeeze(nodes), [photo_of(it) for it in images[:100]]

    def classes_by(version: str) -> np.ndarray:
        path = f"/v2/models/fashion/versions/{version}/classify"
        return np.array([request(fleet, path, photo)[1]["classes"][0] for photo in photos])

    same = (classes_by("1") == classes_by("2")).sum()
    assert 50 < same < 100
    for times, route in enumerate(["classify", "base64", "http", "grpc", "stream"], 1):
        send_by(route, fleet, photos)
        wait_until(lambda count=100 * times: agreement(nodes)[1] == count, "the comparison")
        assert agreement(nodes) == (same * times, 100 * times), route


def test_a_mirrored_tensor_is_not_scaled_by_the_new_versions_mean(nodes, tmp_path):
    base = mirror(tmp_path / "base")
    recipe = json.loads((base / "manifest.json").read_text())["input"]
    # The greatest value is a blue one. By the second mean, it would be a red one.
    for version, change in [("1", {"tensors_only": True}), ("2", {"mean": [0, 200, 250]})]:
        changes = {"format": 3, "version": version, "input": recipe | change}
        nodes.run("deploy", copy_of(base, tmp_path / version, **changes))
    with Triton(start_mirror(nodes), "grpc") as triton:
        for batch in tensors().values():
            triton.infer(batch, model="mirror")
    wait_until(lambda: agreement(nodes)[1] == 6, "the comparison")
    assert agreement(nodes) == (6, 6)


def test_photos_that_wait_to_be_mirrored_leave_the_memory_to_clients(nodes, images):
    fleet = mirror_a_crop_by_a_squeeze(nodes, "--max-buffered-mb=4", "--decode-threads=4")
    photo = photo_of(images[0], 1500)
    assert 300 * len(photo) > 5 * (4 << 20)
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(lambda _: request(fleet, "/classify", photo)[0], range(300))) == {200}
    wait_until(lambda: agreement(nodes)[1], "a comparison")
