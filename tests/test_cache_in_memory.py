"""A cache on a tmpfs counts against its node's limit on memory."""

from pathlib import Path

from fleets import DEMO_BUNDLE, SECOND, TAILCUT
from nodes import ANY_PORT
from test_machine_faults import use


def test_no_file_is_fetched_into_a_tmpfs_while_memory_is_full(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    (cache := nodes.folder / "tmpfs").mkdir()
    use(nodes, 500)
    mount = 'mount -t tmpfs none "$0/tmpfs" && mount --bind "$0/cgroup" /sys/fs/cgroup && exec "$@"'
    inside = ["-rm", "sh", "-c", mount, nodes.folder]
    command = [*inside, TAILCUT, "server", f"--listen={ANY_PORT}", "--lanes=1", f"--cache={cache}"]
    (server := nodes.start(*command, program="unshare")).ready()
    use(nodes, 1000)
    nodes.run("deploy", SECOND)
    assert "needs more memory" in nodes.run("rollout", "start", "2", check=False).stderr
    assert len(list(Path(f"/proc/{server.process.pid}/root{cache}").glob("*/model.onnx"))) == 1
    use(nodes, 500)
    nodes.run("rollout", "start", "2", "--hold-s=0")
