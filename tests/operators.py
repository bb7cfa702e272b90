"""The commands that an operator gives a running fleet."""

import json
import os
import subprocess
from contextlib import contextmanager

from fleets import TAILCUT


class Operator:
    """Runs commands against a fleet's store."""

    def __init__(self, fleet, **environment):
        self.environment = os.environ | environment | {"TAILCUT_STORE": fleet.description["store"]}

    def run(self, *arguments) -> subprocess.CompletedProcess:
        command = [TAILCUT, *arguments]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True)

    def ok(self, *arguments) -> str:
        result = self.run(*arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def error(self, *arguments) -> str:
        result = self.run(*arguments)
        assert result.returncode != 0, result.stdout
        return result.stderr

    @contextmanager
    def start(self, *arguments):
        command = [TAILCUT, *arguments]
        with subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.kill()

    def status(self) -> dict:
        return json.loads(self.ok("status", "--json"))

    def model(self) -> dict:
        return self.status()["models"][0]
