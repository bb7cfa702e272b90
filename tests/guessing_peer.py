"""A system for `tailcut bench --external` that answers with zeros, and writes down its orders."""

import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

HEADER_LENGTH = "inference-header-content-length"
COSTS = ["frontend_cpu_ms", "server_cpu_ms", "frontend_rss_kib", "server_rss_kib"]


class Guesser(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        request = json.loads(body[: int(self.headers[HEADER_LENGTH])])
        marks = {"id": request["id"], "model_version": "1", "parameters": {"kind": "exact"}}
        header, scores = json.dumps(marks).encode(), bytes(40)
        self.send_response_only(200)
        self.send_header("content-length", len(header + scores))
        self.send_header(HEADER_LENGTH, len(header))
        self.end_headers()
        self.wfile.write(header + scores)


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


server = Server(("127.0.0.1", 0), Guesser)
threading.Thread(target=server.serve_forever, daemon=True).start()
with open(sys.argv[1], "w") as log:
    for line in sys.stdin:
        log.write(line)
        order = json.loads(line)
        if order["do"] == "start":
            frontends = [f"127.0.0.1:{server.server_port}"] * order["frontends"]
            print(json.dumps({"name": "guesser", "frontends": frontends}), flush=True)
        elif order["do"] == "usage":
            print(json.dumps(dict.fromkeys(["inferences", *COSTS], 0)), flush=True)
