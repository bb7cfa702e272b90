"""The `tailcut proxy` that makes this client's decisions: a child, on a socket of its own."""

import asyncio
import os
import secrets
import shutil
import ssl
import subprocess
from importlib import metadata
from urllib.parse import urlsplit

from .pool import Pool

SCHEMES = ("", "http", "https")


class Proxy:
    """It ends with this process, however that ends, and is started again if it dies."""

    def __init__(self, frontends: list[str], tls: ssl.SSLContext | None, patience: float | None):
        urls = [urlsplit(name if "://" in name else f"//{name}") for name in frontends]
        if not urls or not all(url.scheme in SCHEMES and url.hostname and url.port for url in urls):
            raise ValueError(f"frontends are {frontends}; write each as [https://]HOST:PORT")
        if tls and tls.verify_mode == ssl.CERT_NONE:
            raise ValueError("`tls` checks no certificate; load the frontends' authority into it")
        if tls and tls.verify_flags & ssl.VERIFY_CRL_CHECK_LEAF:
            raise ValueError(
                "`tls` asks for lists of revocations, which are never read; clear that"
            )
        scheme = "https" if tls or any(url.scheme == "https" for url in urls) else "http"
        names = ",".join(f"{scheme}://{url.netloc}" for url in urls)
        self._flags = [f"--frontends={names}", f"--patience={patience or 0}"]
        # As much as any frontend can be set to take, so that the limit is theirs alone.
        self._flags.append("--max-body-mb=1024")
        authorities = tls.get_ca_certs(binary_form=True) if tls else []
        if tls and not authorities:
            # The proxy would trust the system's in their place.
            raise ValueError(
                "`tls` lists no authority, as when it has only a `capath`; load one with `cafile` "
                "or `cadata`. For the system's, leave `tls` out and write https://HOST:PORT"
            )
        self._authorities = "".join(map(ssl.DER_cert_to_PEM_cert, authorities))
        self._process: subprocess.Popen[bytes] | None = None
        self._starting: asyncio.Future[None] | None = None
        self._socket = ""
        self.connections = Pool(self._address)

    @property
    def is_started(self) -> bool:
        return self._starting is not None

    async def open(self) -> None:
        """Returns once it runs. A caller that gives up leaves the start to go on for the others."""
        has_ended = self._process is None or self._process.poll() is not None
        if self._starting is None or (self._starting.done() and has_ended):
            self._starting = asyncio.ensure_future(asyncio.to_thread(self._start))
        await asyncio.shield(self._starting)

    async def close(self) -> None:
        if self._starting:
            await asyncio.wait([self._starting])
        self.connections.close()
        self._stop()
        self._starting = None

    async def _address(self) -> str:
        await self.open()
        return f"\0{self._socket}"

    def _start(self) -> None:
        self._stop()
        self._socket = f"tailcut-{secrets.token_hex(16)}"
        command = [program(), "proxy", *self._flags, f"--http=unix:@{self._socket}"]
        with open(os.memfd_create("authorities"), "w") as authorities:
            if self._authorities:
                print(self._authorities, file=authorities, flush=True)
                command.append(f"--frontends-ca=/proc/self/fd/{authorities.fileno()}")
            self._process = process = subprocess.Popen(
                [*command, "--until-stdin-ends"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env=environment(),
                pass_fds=[authorities.fileno()],
                # So that a Ctrl-C is for the caller to handle.
                start_new_session=True,
            )
        if not (process.stdout and process.stdout.readline()):
            self._stop()
            raise ChildProcessError("`tailcut proxy` did not start; it has said why on stderr")

    def _stop(self) -> None:
        process, self._process = self._process, None
        if process:
            with process:
                process.kill()


def environment() -> dict[str, str]:
    """For a child. Settings in ours are meant for nodes, but for those of the log."""
    return {"TAILCUT_LOG": "error"} | {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("TAILCUT_") or name.startswith("TAILCUT_LOG")
    }


def program() -> str:
    """The `tailcut` that was installed with this package, or else the first on the PATH."""
    packages = metadata.distributions(name="tailcut")
    files = (str(file.locate()) for package in packages for file in package.files or [])
    installed = next((file for file in files if file.endswith("/bin/tailcut")), None)
    if found := (installed and shutil.which(installed)) or shutil.which("tailcut"):
        return found
    raise FileNotFoundError("there is no `tailcut` program; install the wheel, or add it to PATH")
