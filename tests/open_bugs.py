"""Expected failures that only a test's final check can satisfy, so a broken set-up still fails."""

import pytest


class StillOpen(Exception):
    pass


def open_bug(reason: str):
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=reason)


def final_check(holds: bool, seen):
    if not holds:
        raise StillOpen(seen)
