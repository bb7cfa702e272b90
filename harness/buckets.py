"""S3 on loopback: moto, SeaweedFS, and a gateway in front of either that can be made to fail."""

import fcntl
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config

from debian import TOOLS
from fleets import free_ports, wait_until
from needs import lacking

KEY, SECRET = "admin", "not-a-real-secret"


def environment(address: str, key: str = KEY) -> dict[str, str]:
    """This process's variables, with which AWS's clients can reach nothing but `address`."""
    others = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    return others | {
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_METADATA_ENDPOINT": f"http://{address}",
        "AWS_ACCESS_KEY_ID": key,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": "us-east-1",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }


class Bucket:
    """A new one, written by AWS's own client."""

    def __init__(self, address: str, name: str) -> None:
        self.address, self.name, self.url = address, name, f"s3://{name}"
        self.client: Any = boto3.client(
            "s3",
            endpoint_url=f"http://{address}",
            aws_access_key_id=KEY,
            aws_secret_access_key=SECRET,
            region_name="us-east-1",
            config=Config(max_pool_connections=8, request_checksum_calculation="when_required"),
        )
        self.client.create_bucket(Bucket=name)

    def put(self, objects: Mapping[str, bytes]) -> None:
        def put(key: str) -> None:
            self.client.put_object(Bucket=self.name, Key=key, Body=objects[key])

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(put, objects))

    def put_folder(self, prefix: str, folder: Path) -> str:
        files = (path for path in folder.rglob("*") if path.is_file())
        self.put({f"{prefix}/{path.relative_to(folder)}": path.read_bytes() for path in files})
        return f"{self.url}/{prefix}"


@contextmanager
def _listening(command: list[str], port: str, log: Path) -> Iterator[str]:
    def listens() -> bool:
        assert server.poll() is None, log.read_text()
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", int(port))) == 0

    with (
        log.open("w") as output,
        subprocess.Popen(command, cwd=log.parent, stdout=output, stderr=output) as server,
    ):
        try:
            wait_until(listens, "the object store to start")
            yield f"127.0.0.1:{port}"
        finally:
            server.kill()


@contextmanager
def moto(folder: Path) -> Iterator[str]:
    """It keeps any key as AWS does, and checks no signature."""
    [port] = free_ports(1)
    command = [sys.executable, "-m", "moto.server", "--host=127.0.0.1", f"--port={port}"]
    with _listening(command, port, folder / "moto.log") as address:
        yield address


def weed() -> str:
    """SeaweedFS from the PATH, or else from conda-forge."""
    root = TOOLS / "seaweedfs"
    if found := shutil.which("weed") or shutil.which("weed", path=root / "bin"):
        return found
    if not shutil.which("micromamba"):
        lacking("seaweedfs", "needs SeaweedFS's `weed`, or micromamba to fetch it with")
    TOOLS.mkdir(exist_ok=True)
    with open(TOOLS / "seaweedfs.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        command = ["micromamba", "create", "-y", "-p", str(root), "-c", "conda-forge", "seaweedfs"]
        if not (root / "bin/weed").exists():
            done = subprocess.run(command, capture_output=True, text=True)
            if done.returncode:
                lacking("seaweedfs", f"SeaweedFS cannot be fetched: {done.stderr[-300:]}")
    return str(root / "bin/weed")


@contextmanager
def seaweedfs(folder: Path) -> Iterator[str]:
    """It checks signatures. The key `reader` may not list, and `lister` may not read."""
    rights = {KEY: ["Admin"], "reader": ["Read"], "lister": ["List"]}
    identities = [
        {"name": key, "credentials": [{"accessKey": key, "secretKey": SECRET}], "actions": actions}
        for key, actions in rights.items()
    ]
    (folder / "s3.json").write_text(json.dumps({"identities": identities}))
    parts = ["s3", "master", "volume", "filer"]
    flags = [f"-{part}.port{kind}" for part in parts for kind in ("", ".grpc")]
    ports = free_ports(len(flags))
    command = [weed(), "server", "-ip=127.0.0.1", "-dir=.", "-master.telemetry=false", "-s3"]
    command += ["-s3.config=s3.json", "-s3.port.iceberg=0", "-volume.max=100"]
    command += ["-volume.minFreeSpace=0", "-s3.localSocket=s3.sock", "-filer.localSocket=f.sock"]
    command += [f"{flag}={port}" for flag, port in zip(flags, ports, strict=True)]
    with _listening(command, ports[0], folder / "weed.log") as address:
        yield address


Fault = tuple[int, str] | str | None
"""A status with S3's code for it, `cut` to send half of the body, or `drop` to send nothing."""


class Gateway(ThreadingHTTPServer):
    """Passes reads on to a store, unless `fault` has something else for their method and path."""

    request_queue_size = 1024

    def __init__(self, store: str) -> None:
        super().__init__(("127.0.0.1", 0), _Forwarder)
        self.store, self.address = store, f"127.0.0.1:{self.server_address[1]}"
        self.fault: Callable[[str], Fault] = lambda request: None
        self.requests: list[str] = []
        # Small pages show paging without thousands of objects.
        self.page_keys = 50
        self.turns = threading.Semaphore(4)
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


class _Forwarder(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Gateway

    def do_GET(self) -> None:
        self.server.requests.append(request := f"{self.command} {self.path}")
        fault = self.server.fault(request)
        self.close_connection = fault in ("cut", "drop")
        if fault == "drop":
            return
        if isinstance(fault, tuple):
            body = f"<Error><Code>{fault[1]}</Code><Message>No.</Message></Error>".encode()
            status, headers = fault[0], [("Content-Length", str(len(body)))]
        else:
            page = f"&max-keys={self.server.page_keys}" if "?list-type" in self.path else ""
            with self.server.turns:
                store = HTTPConnection(self.server.store)
                store.request(self.command, self.path + page, headers=dict(self.headers))
                response = store.getresponse()
                status, headers, body = response.status, response.getheaders(), response.read()
                store.close()
        with suppress(OSError):
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() != "connection":
                    self.send_header(name, value)
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(body[: len(body) // 2] if fault == "cut" else body)

    do_HEAD = do_GET
