"""Runs a real Triton or MLServer, from the environment that `make test` sets up for them."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sysconfig
from contextlib import suppress
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

from fleets import PATIENCE_S, ROOT, wait_until
from needs import lacking

HERE = Path(__file__).parent
ENVIRONMENT = ROOT / ".venv/backends"


class Backend:
    def __init__(self, folder: Path):
        if not (ENVIRONMENT / "installed").exists():
            lacking("backends", "Triton and MLServer are not installed; run `make test`")
        self.folder = folder
        (folder / "models").mkdir(parents=True)
        # Bound but not listening, which keeps the port ours while the backend is down.
        self.port_holder = socket.socket()
        self.port_holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.port_holder.bind(("127.0.0.1", 0))
        self.port = self.port_holder.getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"
        self.process = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()
        self.port_holder.close()

    def launch(self, command, **environment):
        self.process = subprocess.Popen(
            command, env=os.environ | environment, cwd=self.folder, start_new_session=True
        )
        wait_until(self.is_ready, "the backend to start")

    def is_ready(self) -> bool:
        assert self.process.poll() is None, "the backend has exited"
        try:
            self.call("/v2/health/ready")
        except OSError:
            return False
        return True

    def call(self, path: str, body: dict | None = None):
        data = None if body is None else json.dumps(body).encode()
        request = Request(self.url + path, data, {"Content-Type": "application/json"})
        with build_opener(ProxyHandler({})).open(request, timeout=PATIENCE_S) as response:
            return json.loads(response.read() or "null")

    def kill(self):
        if self.process:
            with suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            self.process = None


class Triton(Backend):
    def start(self, *flags):
        if not sysconfig.get_config_var("Py_ENABLE_SHARED"):
            lacking(
                "backends", "Triton's Python backend needs a Python built with a shared library"
            )
        python = sysconfig.get_python_version()
        packages = ENVIRONMENT / f"lib/python{python}/site-packages"
        home = packages / "pytriton/tritonserver"
        stub = home / f"python_backend_stubs/{python}/triton_python_backend_stub"
        if not stub.exists():
            lacking("backends", f"this Triton has no backend for Python {python}")
        # Where it finds its libraries, and where pytriton itself would put it.
        if not (installed := home / "backends/python" / stub.name).exists():
            shutil.copy(stub, partial := installed.with_suffix(f".{os.getpid()}"))
            partial.rename(installed)
        backends = self.folder / "backends"
        if not backends.exists():
            (backends / "onnxruntime").mkdir(parents=True)
            (backends / "python").symlink_to(installed.parent)
            shutil.copy(HERE / "triton_onnx.py", backends / "onnxruntime/model.py")
        self.launch(
            [
                home / "bin/tritonserver",
                f"--model-repository={self.folder / 'models'}",
                "--model-control-mode=explicit",
                f"--backend-directory={backends}",
                f"--backend-config=python,shm-region-prefix-name=tailcut-test-{self.port}-",
                "--http-address=127.0.0.1",
                f"--http-port={self.port}",
                "--allow-grpc=false",
                "--allow-metrics=false",
                "--log-info=false",
                f"--cache-directory={home / 'caches'}",
                *flags,
            ],
            # It takes its packages from the first Python on the path.
            PATH=f"{ENVIRONMENT / 'bin'}:{os.environ['PATH']}",
            LD_LIBRARY_PATH=sysconfig.get_config_var("LIBDIR"),
            TMPDIR=str(self.folder),
        )

    def kill(self):
        super().kill()
        for region in Path("/dev/shm").glob(f"tailcut-test-{self.port}-*"):
            region.unlink()


class MlServer(Backend):
    def put(self, name: str, version: str, onnx: Path):
        """Takes effect at the next start, or load."""
        settings = {
            "name": name,
            "implementation": "mlserver_onnx.Onnx",
            "parameters": {"uri": str(onnx), "version": version},
        }
        folder = self.folder / "models" / name
        folder.mkdir(exist_ok=True)
        (folder / "model-settings.json").write_text(json.dumps(settings))

    def start(self):
        self.launch(
            [ENVIRONMENT / "bin/mlserver", "start", self.folder / "models"],
            PYTHONPATH=str(HERE),
            MLSERVER_HOST="127.0.0.1",
            MLSERVER_HTTP_PORT=str(self.port),
            MLSERVER_GRPC_PORT="0",
            MLSERVER_METRICS_PORT="0",
            MLSERVER_PARALLEL_WORKERS="0",
            MLSERVER_DEBUG="false",
        )
