"""The CPU time that frontends spend on a JPEG, this release's beside another's, taking turns.

The model is trivial. Both releases serve it with `--resize crop`, and this one also with timm's
ResNet-18's recipe, which is bicubic and keeps more of the photo.

    PYTHONPATH=harness .venv/bin/python benchmarks/decoding.py PHOTOS .venv/bin/tailcut-previous
"""

import argparse
import http.client
import random
import statistics
import tempfile
from contextlib import ExitStack
from pathlib import Path

from onnx import TensorProto, helper

from fleets import TAILCUT
from handmade import export
from nodes import ANY_PORT, Nodes

RECIPE = ["--resize=crop", "--crop-share=0.95", "--interpolation=bicubic"]


def trivial_model(folder: Path) -> Path:
    steps = [
        helper.make_node("ReduceMax", ["image"], ["most"], axes=[2, 3], keepdims=0),
        helper.make_node("Cast", ["most"], ["logits"], to=TensorProto.FLOAT),
    ]
    image = helper.make_tensor_value_info("image", TensorProto.UINT8, ["N", 3, 224, 224])
    logits = helper.make_tensor_value_info("logits", TensorProto.FLOAT, ["N", 3])
    model = folder / "model.onnx"
    model.write_bytes(export(helper.make_graph(steps, "colours", [image], [logits]), {}))
    return model


def start(nodes: Nodes, program: str, flags: list[str]) -> tuple[int, str]:
    """A frontend's process id and address."""
    nodes.run("deploy", trivial_model(nodes.folder), "--form=logits", *flags, program=program)
    nodes.start("server", f"--listen={ANY_PORT}", program=program).ready()
    ports = f"--http={ANY_PORT}", f"--grpc={ANY_PORT}"
    node = nodes.start("frontend", *ports, "--policy=plain", "--deadline-ms=20000", program=program)
    return node.process.pid, node.ready()["http"]


def cpu_ms(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return 10.0 * (int(user) + int(system))


def each_photo_ms(pid: int, address: str, photos: list[Path]) -> float:
    before, connection = cpu_ms(pid), http.client.HTTPConnection(address)
    for photo in photos:
        connection.request("POST", "/classify", photo.read_bytes())
        assert b'"exact"' in (said := connection.getresponse().read()), said
    return (cpu_ms(pid) - before) / len(photos)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("photos", type=Path, help="a folder of JPEGs")
    parser.add_argument("other", help="the other release's executable")
    parser.add_argument("--count", type=int, default=600, help="new photos in each of three rounds")
    args = parser.parse_args()

    photos = sorted(x for x in args.photos.rglob("*") if x.suffix.lower() in (".jpg", ".jpeg"))
    photos = random.Random(0).sample(photos, 3 * args.count)
    with ExitStack() as stack:
        frontends = []
        for program, flags in [(args.other, RECIPE[:1]), (TAILCUT, RECIPE[:1]), (TAILCUT, RECIPE)]:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            frontends.append(start(stack.enter_context(Nodes(folder)), program, flags))
        for turn in range(3):
            # Short turns, so that a change in the machine's speed falls on all alike.
            parts = [photos[turn::3][part::5] for part in range(5)]
            times = [[each_photo_ms(*frontend, part) for frontend in frontends] for part in parts]
            other, alike, ours = map(statistics.mean, zip(*times, strict=True))
            print(
                f"{other:.2f} ms before, {alike:.2f} now ({alike / other:.2f}),",
                f"and {ours:.2f} with the recipe ({ours / other:.2f})",
            )


if __name__ == "__main__":
    main()
