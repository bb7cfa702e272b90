"""Fixtures for the end-to-end tests, which run real fleets."""

import os
import sys
from contextlib import ExitStack

import pytest

from etcd import ALLOW_ETCD
from fleets import DEMO_BUNDLE, Oracle, running_fleet, sample_images
from nodes import Nodes
from open_bugs import pytest_runtest_makereport  # noqa: F401
from ordering import pytest_collection_modifyitems  # noqa: F401

os.environ |= ALLOW_ETCD


def pytest_configure(config):
    # Linux shares cores between sessions before it looks at priorities. In one session, another
    # test's training would starve this fleet's loads and decoders, which run at a low priority.
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.fixture(autouse=True)
def keeping_tiny_floats():
    """Training from scratch has its thread flush them to zero, and Hypothesis cannot run so."""
    if torch := sys.modules.get("torch"):
        torch.set_flush_denormal(False)


@pytest.fixture(scope="session")
def images():
    """The demo's test images, UINT8 [N, 1, 28, 28]."""
    return sample_images()


@pytest.fixture(scope="session")
def oracle():
    """The demo's version 1, run directly."""
    return Oracle(DEMO_BUNDLE)


@pytest.fixture(scope="session")
def fleet(tmp_path_factory):
    """A fast fleet whose answers are all exact, shared by the tests that do it no damage."""
    with running_fleet(tmp_path_factory.mktemp("fleet"), policy="plain") as fleet:
        yield fleet


@pytest.fixture
def start_fleet(tmp_path_factory):
    """Starts a fleet for this test alone. Takes the options of `fleets.running_fleet`."""
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(
            running_fleet(tmp_path_factory.mktemp("fleet"), **options)
        )


@pytest.fixture
def nodes(tmp_path):
    """An empty store, on which the test starts its own nodes."""
    with Nodes(tmp_path) as nodes:
        yield nodes
