"""A model server for Envoy to stand in front of: as little HTTP as will do, to cost it little.

Like tailcut's own, it drops queued work that was cancelled or can no longer be on time.
"""

import asyncio
import gc
import json
import ssl
import sys

import httptools
import uvloop
from inference import ARRIVED
from model import HEADER_LENGTH, Model


class Connection(asyncio.Protocol):
    def __init__(self, model):
        self.model, self.loop = model, asyncio.get_running_loop()
        self.parser = httptools.HttpRequestParser(self)
        self.job = None

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.parser.feed_data(data)

    def connection_lost(self, _):
        """Closing the connection is how HTTP/1.1 cancels."""
        if self.job:
            self.job.cancel()

    def on_message_begin(self):
        self.headers, self.body = {}, bytearray()

    def on_header(self, name, value):
        self.headers[name.decode().lower()] = value

    def on_body(self, body):
        self.body += body

    def on_message_complete(self):
        if self.parser.get_method() == b"GET":
            return self.respond(200, b"", b"")
        arrived_us = int(self.headers[ARRIVED])
        self.job = self.model.submit(self.body, int(self.headers[HEADER_LENGTH]), arrived_us)
        self.job.add_done_callback(self.finished)

    def finished(self, job):
        if not job.cancelled():
            self.loop.call_soon_threadsafe(self.respond, *job.result())

    def respond(self, status, header, scores):
        head = (
            f"HTTP/1.1 {status} -\r\ncontent-length: {len(header) + len(scores)}\r\n"
            f"{HEADER_LENGTH}: {len(header)}\r\n\r\n"
        )
        if not self.transport.is_closing():
            self.transport.write(head.encode() + header + scores)


def tls(certificates):
    folder = f"{certificates}/server"
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=f"{folder}/ca.crt")
    context.load_cert_chain(f"{folder}/tls.crt", f"{folder}/tls.key")
    context.verify_mode = ssl.CERT_REQUIRED
    return context


async def serve(fleet, index, host, port):
    model = Model(fleet, index)
    gc.freeze()
    context = tls(fleet["certificates"]) if fleet["certificates"] else None
    loop = asyncio.get_running_loop()
    server = await loop.create_server(
        lambda: Connection(model), host, port, backlog=4096, ssl=context
    )
    await server.serve_forever()


if __name__ == "__main__":
    uvloop.run(serve(*json.loads(sys.argv[1])))
