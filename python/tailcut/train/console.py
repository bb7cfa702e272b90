"""Progress goes to stderr, so that stdout holds only the result."""

import sys


def say(message: str) -> None:
    print(message, file=sys.stderr, flush=True)
