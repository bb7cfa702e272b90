"""What a test does when a program that `make test` should have installed is not there."""

import os

import pytest


def lacking(need: str, why: str):
    """Fails the test, since a skip would pass unnoticed, unless told to go without `need`."""
    if need in os.environ.get("WITHOUT", "").split():
        pytest.skip(f"{why}, and WITHOUT names {need}")
    pytest.fail(f"{why}\nhint: to skip such tests, run `make test WITHOUT={need}`", pytrace=False)
