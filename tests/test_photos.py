"""A photo's way through the cluster: as pixels, and without changing any answer."""

import io
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from onnx import TensorProto, helper
from PIL import Image

from clients import Triton, request
from fleets import Oracle, wait_until
from handmade import write_bundle
from linear_bundle import Linear, random_pixels
from monitoring import metric
from nodes import ANY_PORT
from test_bench import checked, workload
from test_overload import memory_kb
from test_upgrade import previous  # noqa: F401

SHAPE = (3, 48, 64)
VALUES = np.prod(SHAPE)
MEAN, STD = np.float32([0.485, 0.456, 0.406]), np.float32([0.229, 0.224, 0.225])


def mirror(folder):
    """A float model whose scores are its input, so that a change to any bit shows."""

    def graph(element, inputs: dict, output: str):
        nodes = [
            helper.make_node("Cast", [next(iter(inputs))], ["values"], to=TensorProto.FLOAT),
            helper.make_node("Flatten", ["values"], [output]),
        ]
        port = helper.make_tensor_value_info
        ports = [port(name, element, ["N", *shape]) for name, shape in inputs.items()]
        scores = port(output, TensorProto.FLOAT, ["N", int(VALUES)])
        return helper.make_graph(nodes, "mirror", ports, [scores])

    model = graph(TensorProto.FLOAT, {"image": SHAPE}, "scores")
    parity = graph(TensorProto.UINT8, {"parity": SHAPE, "present": (4,)}, "sum")
    scale = {"mean": (255 * MEAN).tolist(), "std": (255 * STD).tolist()}
    tensor = {"datatype": "FP32", "shape": SHAPE, "layout": "CHW"} | scale
    write_bundle(folder, model, parity, tensor, {"name": "sum", "k": 4})
    return folder


def tensors() -> dict[str, np.ndarray]:
    rng = np.random.default_rng(0)
    pixels = np.float32(rng.integers(0, 256, (2, *SHAPE)))
    mean, std = MEAN[:, None, None], STD[:, None, None]
    ours = (pixels - 255 * mean) / (255 * std)
    blurred = ours + np.float32(rng.normal(0, 1e-3, ours.shape))
    return {"ours": ours, "torchvision's": (pixels / 255 - mean) / std, "off the grid": blurred}


def test_floats_travel_as_pixels_if_that_changes_no_bit(start_fleet, tmp_path):
    fleet = start_fleet(policy="plain", bundle=mirror(tmp_path / "bundle"))

    def sent() -> float:
        return metric(fleet.http, "tailcut_link_bytes_total", direction="sent")

    with Triton(fleet, "grpc") as triton:
        for kind, batch in tensors().items():
            before = sent()
            assert triton.infer(batch, model="mirror").scores.tobytes() == batch.tobytes()
            is_packed = sent() - before < batch.nbytes * 0.75
            assert is_packed == (kind != "off the grid"), kind


def test_a_server_of_an_earlier_release_gives_the_same_answers(nodes, previous, tmp_path):  # noqa: F811
    nodes.run("deploy", mirror(tmp_path / "bundle"))
    nodes.start("server", f"--listen={ANY_PORT}", program=previous).ready()
    with Triton(nodes.frontend(), "http") as triton:
        for batch in tensors().values():
            assert triton.infer(batch, model="mirror").scores.tobytes() == batch.tobytes()


def as_file(pixels: np.ndarray, kind="PNG") -> bytes:
    Image.fromarray(np.moveaxis(pixels, 0, 2)).save(file := io.BytesIO(), kind)
    return file.getvalue()


def test_a_small_photo_with_a_huge_colour_profile_stays_small(start_fleet):
    fleet, photo = start_fleet(policy="plain"), Image.new("L", (28, 28), 99)
    photo.save(plain := io.BytesIO(), "PNG")
    photo.save(bomb := io.BytesIO(), "PNG", icc_profile=bytes(150 << 20))
    expected, pid = request(fleet, "/classify", plain.getvalue()), fleet.pids("frontends")[0]
    before = memory_kb(pid)
    assert request(fleet, "/classify", bomb.getvalue()) == expected
    assert memory_kb(pid) - before < 50_000


def test_a_damaged_photo_never_spoils_a_group(start_fleet, tmp_path):
    # This model's parity is exact, and under `parm` the first answer wins.
    linear = Linear("FP32", "CHW", "N")
    bundle = linear.write(tmp_path / "bundle")
    fleet, pixels = start_fleet(bundle=bundle, policy="parm"), random_pixels(8)
    odds = np.exp(Oracle(bundle).scores(linear.rows(pixels)))
    good = [as_file(image) for image in pixels]
    damaged = [
        good[0][:-20],
        good[1][:60] + bytes(20) + good[1][80:],
        as_file(pixels[2], "JPEG")[:-9],
    ]

    def any_rebuilt(pool) -> bool:
        answers = pool.map(lambda file: request(fleet, "/classify", file), damaged + good)
        assert [next(answers)[0] for _ in damaged] == [400] * len(damaged)
        kinds = []
        for (status, answer), right in zip(answers, odds / odds.sum(1)[:, None], strict=True):
            assert status == 200
            assert answer["scores"] == pytest.approx(right[answer["classes"]], abs=0.05)
            kinds.append(answer["kind"])
        return "reconstructed" in kinds

    with ThreadPoolExecutor(len(damaged + good)) as pool:
        wait_until(lambda: any_rebuilt(pool), "a reconstruction beside the damaged photos")


def test_bench_sends_photos_and_computes_their_reconstructions_again(tmp_path):
    (tmp_path / "photos").mkdir()
    for number, pixels in enumerate(np.random.default_rng(0).integers(0, 256, (9, 3, 75, 100))):
        (tmp_path / f"photos/{number}.jpg").write_bytes(as_file(np.uint8(pixels), "JPEG"))
    (tmp_path / "photos/broken.jpg").write_bytes(b"not a photo")
    bundle = ["--bundle", mirror(tmp_path / "bundle")]
    file = workload(tmp_path, duration_s=1, deadline_ms=20_000, median_ms=20)
    flags = ["--policy=parm", "--photos", "--data", tmp_path / "photos", "--out", tmp_path / "out"]
    summary = checked("bench", file, *bundle, *flags, "--set", "service.parity_cost=0.5")
    assert summary["exact"] > 0 and summary["reconstructed"] > 0
    # This model's answer is as long as a float tensor. Its query is a quarter of that.
    assert 5 * VALUES < summary["bytes_per_query"] < 7.5 * VALUES
    assert checked("check", tmp_path / "out/record.bin", *bundle) == summary
