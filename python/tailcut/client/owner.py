"""The one process that may use a client."""

import os

FORKED = "this client was opened before a fork; make one in each process"


class Owner:
    """A fork's child shares its parent's sockets, and each could read the other's answers there."""

    def __init__(self) -> None:
        self._pid = os.getpid()

    @property
    def is_this_process(self) -> bool:
        return os.getpid() == self._pid

    def check(self) -> None:
        if not self.is_this_process:
            raise RuntimeError(FORKED)
