"""NVIDIA's Triton on each server, behind Envoy. It takes only photos.

PyPI's build has only the Python backend, so that calls Pillow and ONNX Runtime.
"""

# mypy: allow-untyped-calls

import atexit
import json
import os
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path
from typing import Any

from envoy_fleet import start_envoys, typed
from inference import ARRIVED, open_board
from launcher import Machines
from waiting import free_ports, is_ready, wait_for

HERE = Path(__file__).resolve().parent
ENVIRONMENT = HERE.parent.parent / ".venv/backends"
PYTHON = sysconfig.get_python_version()
HOME = ENVIRONMENT / f"lib/python{PYTHON}/site-packages/pytriton/tritonserver"
REGIONS = f"tailcut-peer-{os.getpid()}-"
# Triton's refusals have no `reason`, which the checker asks for.
EXPLAIN = """
function envoy_on_response(response)
  if response:headers():get(":status") == "503" then
    local length = response:body(true):setBytes('{"reason": "unavailable"}')
    response:headers():replace("content-length", length)
  end
end
"""


def launch(fleet: dict[str, Any], index: int, port: int) -> subprocess.Popen[bytes]:
    manifest = json.loads((Path(fleet["bundle"]) / "manifest.json").read_text())
    model = Path(fleet["dir"]) / f"triton-{index}" / manifest["model"]
    (model / "1").mkdir(parents=True, exist_ok=True)
    shutil.copy(HERE / "triton_model.py", model / "1/model.py")
    for name in ["engines.py", "inference.py", "photo.py"]:
        shutil.copy(HERE / name, model / "1")
    server = json.dumps(json.dumps([fleet, index]))
    (model / "config.pbtxt").write_text(f"""
        backend: "python"
        input {{ name: "{manifest["input"]["name"]}" data_type: TYPE_STRING dims: [1] }}
        output {{ name: "{manifest["output"]["name"]}" data_type: TYPE_FP32 dims: [1, -1] }}
        instance_group {{ kind: KIND_CPU count: {fleet["lanes"]} }}
        parameters {{ key: "server" value {{ string_value: {server} }} }}
    """)
    command = [
        str(HOME / "bin/tritonserver"),
        f"--model-repository={model.parent}",
        f"--backend-directory={HOME / 'backends'}",
        f"--backend-config=python,shm-region-prefix-name={REGIONS}{index}-",
        "--disable-auto-complete-config",
        f"--http-header-forward-pattern={ARRIVED}",
        "--http-address=127.0.0.1",
        f"--http-port={port}",
        "--allow-grpc=false",
        "--allow-metrics=false",
        "--log-info=false",
        "--log-warning=false",
    ]
    variables = {
        # It takes its packages from the first Python on the path.
        "PATH": f"{ENVIRONMENT / 'bin'}:{os.environ['PATH']}",
        "LD_LIBRARY_PATH": sysconfig.get_config_var("LIBDIR"),
    }
    return subprocess.Popen(command, env=os.environ | variables)


def start(
    fleet: dict[str, Any], machines: Machines, needs_ms: float = 0, **settings: float
) -> list[int]:
    """Returns the frontends' ports. The settings are those of envoy_fleet.py."""
    if fleet["tuned"] or fleet["certificates"]:
        sys.exit("error: Triton runs neither a tuned model nor TLS here")
    stub = HOME / f"python_backend_stubs/{PYTHON}/triton_python_backend_stub"
    if not stub.exists():
        sys.exit("error: Triton is not installed; run `make .venv/backends/installed`")
    if not (HOME / "backends/python" / stub.name).exists():
        shutil.copy(stub, HOME / "backends/python")

    atexit.register(remove_shared_memory)
    ports, board = free_ports(fleet["servers"]), open_board(fleet)
    tritons = [launch(fleet | {"needs_ms": needs_ms}, *server) for server in enumerate(ports)]
    board["slowdown"], board["port"], board["pid"] = 1, ports, [it.pid for it in tritons]
    wait_for("Triton", lambda: all(map(is_ready, ports)), tritons)
    lua = typed("filters.http.lua.v3.Lua", default_source_code={"inline_string": EXPLAIN})
    return list(
        start_envoys(fleet, machines, [{"name": "explain", "typed_config": lua}], **settings)
    )


def remove_shared_memory() -> None:
    """A Triton that is killed leaves it behind."""
    for region in Path("/dev/shm").glob(f"{REGIONS}*"):
        region.unlink()
