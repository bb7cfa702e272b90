"""A system for `tailcut bench --external`: the peers' model with no Envoy, which keeps each upload.

With a second argument, it gives every query the first one's scores.
"""

import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "benchmarks/peers"))
from inference import open_board
from model import HEADER_LENGTH, Model

USAGE = ["inferences", "frontend_cpu_ms", "server_cpu_ms", "frontend_rss_kib", "server_rss_kib"]


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.reply(200, b"", b"")

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        length = int(self.headers[HEADER_LENGTH])
        status, header, scores = model.submit(body, length).result()
        Path(sys.argv[1], json.loads(header)["id"]).write_bytes(body[length + 4 :])
        answers.append(scores)
        self.reply(status, header, answers[0] if sys.argv[2:] else scores)

    def reply(self, status, header, scores):
        self.send_response_only(status)
        self.send_header("content-length", len(header + scores))
        self.send_header(HEADER_LENGTH, len(header))
        self.end_headers()
        self.wfile.write(header + scores)


fleet, answers = json.loads(input()), []
open_board(fleet, "w+")
model = Model(fleet | {"tuned": None}, 0)
ThreadingHTTPServer.request_queue_size = 1024
server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
frontends = [f"127.0.0.1:{server.server_port}"] * fleet["frontends"]
print(json.dumps({"name": "pillow", "frontends": frontends}), flush=True)
for _ in sys.stdin:
    print(json.dumps(dict.fromkeys(USAGE, 0)), flush=True)
