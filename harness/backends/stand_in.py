"""A small Open Inference Protocol server in the test's own process, to be given flaws."""

import json
import socket
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np
import onnxruntime

FLAGS = ["--backend-model=model", "--backend-parity=parity"]


class Status(Exception):
    """Raise it with a status code, to answer with that."""


class StandIn(ThreadingHTTPServer):
    """Honest as it is. Override `scores` or `respond` to make it otherwise."""

    request_queue_size = 128

    def __init__(self, bundle: Path):
        super().__init__(("127.0.0.1", 0), Handler)
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        self.sessions = {
            name: onnxruntime.InferenceSession(bundle / f"{name}.onnx", options)
            for name in ("model", "parity")
            if (bundle / f"{name}.onnx").exists()
        }
        self.flags = [f"--backend=http://127.0.0.1:{self.server_port}", *FLAGS]
        self.connections, self.crashed = [], False
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def scores(self, name: str, inputs: dict) -> np.ndarray:
        return self.sessions[name].run(None, inputs)[0]

    def respond(self, name: str, request: dict) -> dict:
        inputs = {
            tensor["name"]: np.reshape(np.uint8(tensor["data"]), tensor["shape"])
            for tensor in request["inputs"]
        }
        values = self.scores(name, inputs)
        output = {
            "name": request["outputs"][0]["name"],
            "datatype": "INT64" if values.dtype == np.int64 else "FP32",
            "shape": values.shape,
            "data": [None if np.isnan(it) else it for it in values.ravel().tolist()],
        }
        return {"id": request.get("id"), "model_name": name, "outputs": [output]}

    def crash(self):
        self.crashed = True
        for connection in [self.socket, *self.connections]:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        self.shutdown()

    def handle_error(self, *_):
        """Its clients are killed when a test ends."""

    def __exit__(self, *_):
        self.crash()
        self.server_close()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def setup(self):
        super().setup()
        self.server.connections.append(self.connection)

    def do_GET(self):
        self.reply({})

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        try:
            self.reply(self.server.respond(self.path.split("/")[3], request))
        except Status as status:
            self.reply({"error": "it has a flaw"}, *status.args)

    def reply(self, answer: dict, status=200):
        body = json.dumps(answer).encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
