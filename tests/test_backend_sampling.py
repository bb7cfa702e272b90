"""With `--backend-sampling`, probations and audits still find what changes in a backend."""

import pytest

from backends import stand_in
from test_uncompared import (  # noqa: F401
    test_a_backend_that_was_given_other_weights_once_serves_as_soon_as_it_is_mended,
)
from test_wrong_backends import (  # noqa: F401
    test_a_backend_that_turns_wrong_on_queries_alone_is_withdrawn,
    test_a_gateway_that_is_always_ready_hides_no_restart_with_old_weights,
    test_other_weights_that_no_probe_shows_give_no_answer,
    test_weights_that_change_inside_a_running_backend_give_no_wrong_answer,
)


@pytest.fixture(autouse=True)
def sampling(monkeypatch):
    monkeypatch.setattr(stand_in, "FLAGS", [*stand_in.FLAGS, "--backend-sampling"])
