"""Single nodes on a folder store, for tests that choose each node's flags."""

import json
import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

from fleets import PATIENCE_S, TAILCUT, Fleet, wait_until

ANY_PORT = "127.0.0.1:0"


class Node:
    def __init__(self, process: subprocess.Popen, log: Path):
        self.process, self.log = process, log

    def ready(self) -> dict:
        """Waits for the node's ready line."""
        output = self.log.with_suffix(".out")
        wait_until(lambda: "\n" in output.read_text() or self.process.poll(), "a node to start")
        assert self.process.poll() is None, self.log.read_text()
        return json.loads(output.read_text())

    def wait_for_log(self, text: str):
        wait_until(lambda: text in self.log.read_text(), f"`{text}` in the log")


class Nodes(ExitStack):
    def __init__(self, folder: Path):
        super().__init__()
        self.folder, self.count = folder, 0
        self.environment = os.environ | {
            "TAILCUT_STORE": str(folder / "store"),
            "TAILCUT_CACHE": str(folder / "cache"),
        }

    def run(self, *arguments, check=True, cwd=None, program=TAILCUT) -> subprocess.CompletedProcess:
        result = subprocess.run(
            [program, *arguments],
            cwd=cwd,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
        )
        assert not (check and result.returncode), result.stderr
        return result

    def start(self, *arguments, program=TAILCUT, **environment) -> Node:
        self.count += 1
        log = self.folder / f"node-{self.count}.log"
        with log.open("w") as errors, log.with_suffix(".out").open("w") as output:
            process = subprocess.Popen(
                [program, *arguments],
                env=self.environment | environment,
                stdout=output,
                stderr=errors,
            )
        self.enter_context(process)
        self.callback(process.kill)
        return Node(process, log)

    def server(self, *flags, lanes=16) -> Node:
        return self.start("server", f"--listen={ANY_PORT}", f"--lanes={lanes}", *flags)

    def frontend(self, http=ANY_PORT, policy="plain", deadline_ms=20_000, flags=()) -> Fleet:
        """By default, one whose answers are all exact."""
        usual = [f"--http={http}", f"--grpc={ANY_PORT}", f"--deadline-ms={deadline_ms}"]
        node = self.start("frontend", f"--policy={policy}", *usual, *flags)
        return Fleet(self.folder, {"frontends": [node.ready() | {"pid": node.process.pid}]})
