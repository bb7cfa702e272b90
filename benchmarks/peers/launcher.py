"""Runs each node on the machine that `bench` gives it, and kills, restarts and moves it."""

import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

Command = Callable[[], list[str | Path]]


class Machines:
    def __init__(self, given: dict[str, dict[str, Any]]) -> None:
        self.given = given
        self.commands: dict[str, Command] = {}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.on_replace: Callable[[], None] = lambda: None

    def address(self, node: str) -> str:
        return str(self.given[node]["address"])

    def start(self, node: str, command: Command) -> None:
        """`command` is called at each start, since the node's address may have changed."""
        self.commands[node] = command
        self.restart(node)

    def restart(self, node: str) -> None:
        self.running[node] = subprocess.Popen([*self.given[node]["prefix"], *self.commands[node]()])

    def kill(self, node: str) -> None:
        if process := self.running.pop(node, None):
            process.kill()
            process.wait()

    def replace(self, node: str, machine: dict[str, Any]) -> None:
        self.given[node] = machine
        self.on_replace()
