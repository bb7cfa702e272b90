"""usage: load.py LOG PHOTO SERVICE_IP SERVICE_NAME CA TOKEN

Three clients that never retry send 20 queries a second each, from the caller's network.
Each gets a line in LOG: the client, and the version that answered or else FAILED and the reason.
"""

import http.client
import json
import socket
import ssl
import sys
import threading
import time
from pathlib import Path

LOG, PHOTO, SERVICE_IP, SERVICE_NAME, CA, TOKEN = sys.argv[1:]
BODY = Path(PHOTO).read_bytes()


def ask(link: http.client.HTTPConnection) -> str:
    link.request("POST", "/classify", BODY, {"authorization": f"Bearer {TOKEN}"})
    response = link.getresponse()
    answer = json.loads(response.read())
    if response.status != 200:
        return f"FAILED {response.status} {answer['error']!r}"
    if answer["kind"] == "exact" and answer["labels"][0] != "Ankle boot":
        return "FAILED with a wrong answer"
    return f"version {answer['model_version']}"


def send(client: str, host: str, tls: ssl.SSLContext | None) -> None:
    link = http.client.HTTPConnection(SERVICE_NAME, 8000)
    with open(LOG, "a", buffering=1) as log:
        while True:
            try:
                if not link.sock:
                    plain = socket.create_connection((host, 8000), 10)
                    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    link.sock = (
                        tls.wrap_socket(plain, server_hostname=SERVICE_NAME) if tls else plain
                    )
                outcome = ask(link)
            except (OSError, ValueError, KeyError, http.client.HTTPException) as error:
                outcome = f"FAILED {type(error).__name__}"
                link.close()
            if client == "fresh":
                link.close()
            log.write(f"{client} {outcome}\n")
            time.sleep(0.05)


TLS = ssl.create_default_context(cafile=CA)
for arguments in (
    ("fresh", SERVICE_IP, TLS),
    ("kept", SERVICE_IP, TLS),
    ("proxy", "127.0.0.1", None),
):
    threading.Thread(target=send, args=arguments).start()
