"""All the frontends behind the names that the caller gave."""

import asyncio
import random
import socket
import ssl
from urllib.parse import urlsplit

from .frontend import Frontend

RESOLVE_EVERY_S = 5


class Pool:
    def __init__(self, names: list[str], tls: ssl.SSLContext | None, patience: float | None):
        self.urls = [urlsplit(name if "://" in name else f"//{name}") for name in names]
        if not self.urls or not all(url.hostname and url.port for url in self.urls):
            raise ValueError(f"frontends are {names}; write each as [https://]HOST:PORT")
        if tls is None and any(url.scheme == "https" for url in self.urls):
            tls = ssl.create_default_context()
        self.tls, self.patience = tls, patience
        self.frontends: dict[tuple, Frontend] = {}
        self._addresses = {url: set() for url in self.urls}
        self._resolvers = []

    async def open(self):
        await asyncio.gather(*map(self._resolve, self.urls))
        self._resolvers = [asyncio.create_task(self._keep_resolving(url)) for url in self.urls]

    def close(self):
        for resolver in self._resolvers:
            resolver.cancel()
        while self.frontends:
            self.frontends.popitem()[1].close()

    def choose(self, excluding, *, or_suspect: bool) -> Frontend | None:
        """The less busy of two, which spreads load without all clients choosing alike."""
        others = [frontend for frontend in self.frontends.values() if frontend not in excluding]
        choices = [frontend for frontend in others if frontend.healthy]
        if not choices and or_suspect:
            choices = others
        two = random.sample(choices, min(2, len(choices)))
        return min(two, key=lambda frontend: len(frontend.queries), default=None)

    async def _keep_resolving(self, url):
        while True:
            await asyncio.sleep(RESOLVE_EVERY_S)
            await self._resolve(url)

    async def _resolve(self, url):
        loop = asyncio.get_running_loop()
        try:
            found = await loop.getaddrinfo(url.hostname, url.port, type=socket.SOCK_STREAM)
        except OSError:
            return  # The frontends that we know may well outlive their name server.
        self._addresses[url] = {(url.hostname, entry[4][0], url.port) for entry in found}
        wanted = set().union(*self._addresses.values())
        for address in wanted - self.frontends.keys():
            self.frontends[address] = Frontend(*address, self.tls, self.patience)
        for address in self.frontends.keys() - wanted:
            self.frontends.pop(address).close()
