"""Nodes whose end this machine's kernel cannot prove, as if each had a machine of its own."""

import uuid

from fleets import TAILCUT, Fleet
from nodes import ANY_PORT

BOOT = """
mount -t tmpfs disk "$DISK" && cat /proc/sys/kernel/random/uuid > "$DISK/boot" &&
mount --bind "$DISK/boot" /proc/sys/kernel/random/boot_id && hostname "$HOST" && exec "$0" "$@"
"""


def start_elsewhere(nodes, *arguments, host=None):
    """It has its own boot, disk and host name, and shares only our loopback."""
    (disk := nodes.folder / "disk").mkdir(exist_ok=True)
    command = ["-Urmu", "sh", "-c", BOOT, TAILCUT, *arguments, f"--cache={disk}/cache"]
    return nodes.start(*command, program="unshare", DISK=str(disk), HOST=host or uuid.uuid4().hex)


def server_elsewhere(nodes, *flags, host=None):
    node = start_elsewhere(nodes, "server", f"--listen={ANY_PORT}", "--lanes=2", *flags, host=host)
    node.ready()
    return node


def frontend_elsewhere(nodes, *flags, host=None) -> Fleet:
    usual = [f"--http={ANY_PORT}", f"--grpc={ANY_PORT}", "--deadline-ms=20000", "--policy=resend"]
    node = start_elsewhere(nodes, "frontend", *usual, *flags, host=host)
    return Fleet(nodes.folder, {"frontends": [node.ready() | {"pid": node.process.pid}]})
