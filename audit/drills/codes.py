"""docs/bundles.md, "The codes": whatever the code and k, an exact answer is the model's own.

One model goes through a version for each, by canaries. Its clients have several deadlines, so each
version's patient queries yield to the other's hasty ones, and brief stalls bring smaller jobs.
"""

import asyncio
import hashlib
import itertools
import json
import shutil
import signal
from pathlib import Path

import onnx

from .fleet import Fleet, Node, tally
from .real_time import MODEL_MS, PATIENT_US, slow_model

CODES = list(itertools.product((2, 3, 4, 9), ("parity", "slots", "sum", "tile")))
LANES, CANARY_S, CLASSES = 3, 8, 10
CAPACITY = LANES * 1000 / MODEL_MS
TIMEOUTS_US = [1900 * MODEL_MS] * 3 + [4700 * MODEL_MS] * 6 + [PATIENT_US]


async def every_code(fleet: Fleet) -> None:
    slow = slow_model(fleet.folder / "fashion")
    fleet.bundle, fleet.frontend_flags = slow.bundle, ["--agreement-floor=0"]
    await fleet.start(servers=1, frontends=1, lanes=LANES, injected=False)
    fleet.version = slow
    fleet.meanwhile(_stall(fleet, *fleet.servers))

    def options() -> dict[str, int]:
        return {"timeout": fleet.random.choice(TIMEOUTS_US)}

    for k, code in CODES:
        bundle = _with_code(slow.bundle, code, k)
        await fleet.run("deploy", bundle, f"--bundle-store={fleet.folder / 'store'}")
        canary = ["--manual", "--canary=0.5", "--keep-if-worse"]
        await fleet.run("rollout", "start", bundle.name, *canary)
        load = fleet.traffic(0.85 * CAPACITY, fleet.frontends, fleet.new_image, options)
        traffic = fleet.meanwhile(load)
        await asyncio.sleep(CANARY_S)
        traffic.cancel()
        await asyncio.sleep(1)
        await fleet.run("rollout", "promote")

    fleet.check_answers()
    rebuilt = [each for each in fleet.outcomes if each.kind == "reconstructed"]
    versions = {each.version for each in rebuilt} - {slow.name}
    fleet.expect(len(versions) == len(CODES), f"{len(versions)} codes had reconstructions")
    patient = [each for each in fleet.outcomes if each.options["timeout"] == PATIENT_US]
    hurried = [each for each in patient if each.kind != "exact" and each.ended - each.sent < 5]
    fleet.expect(not hurried, f"queries with 10 s got {tally(patient)}")
    cut_off = fleet.frontends[0].log.read_text().count("malformed output")
    fleet.expect(not cut_off, f"the server was cut off {cut_off} times for a malformed output")


async def _stall(fleet: Fleet, server: Node) -> None:
    while True:
        await asyncio.sleep(fleet.random.uniform(3, 12) * MODEL_MS / 1000)
        server.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(fleet.random.uniform(0.2, 0.7) * MODEL_MS / 1000)
        server.process.send_signal(signal.SIGCONT)


def _with_code(source: Path, code: str, k: int) -> Path:
    """A version whose parity model gives a constant, which is never the model's output."""
    bundle = shutil.copytree(source, source.with_name(f"{code}-{k}"))
    manifest = json.loads((bundle / "manifest.json").read_text())
    tiles, image = "uint8[N, members, 1, 28, 28] parity", "uint8[N, 1, 28, 28] parity"
    inputs, output, shape = {
        "parity": (tiles, "pairs", [k * CLASSES // 2]),
        "slots": (tiles, "slots", [k, CLASSES]),
    }.get(code, (f"{image}, uint8[N, {k}] present", "sum", [CLASSES]))
    sides = ", ".join(map(str, shape))
    parity = onnx.parser.parse_model(f"""<ir_version: 8, opset_import: ["" : 17]>
        g ({inputs}) => (float[N, {sides}] {output}) {{
            groups = Shape <end = 1> (parity)
            rest = Constant <value = int64[{len(shape)}] {{{sides}}}> ()
            shape = Concat <axis = 0> (groups, rest)
            {output} = ConstantOfShape <value = float[1] {{0.1}}> (shape)
        }}""")
    onnx.helper.set_model_props(parity, {"tailcut.trained_for": manifest["files"]["model.onnx"]})
    (bundle / "parity.onnx").write_bytes(weights := parity.SerializeToString())
    manifest["files"]["parity.onnx"] = hashlib.sha256(weights).hexdigest()
    crop = {"tile": [28, 28], "window": [0, 0, 28, 28]} if inputs == tiles else {}
    sizes = [
        {"members": members, "time": 0.1, "work": members / k, "agreement": 0.9} | crop
        for members in range(1, k + 1)
    ]
    losses = k if code == "slots" else 1
    manifest["code"] = {"name": code, "k": k, "losses_covered": losses, "sizes": sizes}
    (bundle / "manifest.json").write_text(json.dumps(manifest | {"version": bundle.name}))
    return bundle


DRILLS = [every_code]
