"""The order in which `make test` hands tests to its processes. Only the time depends on it."""

from collections import defaultdict

import pytest

# Each takes most of a minute or more, and would end the run alone if it came last.
LONGEST = (
    "test_a_timeout_that_both_versions_seldom_meet_does_not_condemn_the_canary",
    "test_the_promises_hold_and_a_breach_would_show",
    "test_a_move_does_not_strand_a_quiet_frontend_that_is_cut_off",
    "test_a_large_model_with_its_weights_in_a_second_file",
    "test_a_rolling_upgrade_and_the_way_back_miss_nothing",
    "test_containers_are_killed_and_disconnected_under_load",
    "test_one_that_was_given_up_for_dead_serves_only_with_servers_that_have_a_lease",
    "test_an_outage_stops_no_node_that_had_lost_the_store_long_before",
    "test_serving_carries_on_with_all_of_etcd_down_for_a_minute",
    "test_a_rollout_does_not_wait_for_nodes_that_are_cut_off",
    "test_every_order_works_after_dozens_of_nodes_were_killed_and_replaced",
    "test_shifted_inputs_stop_reconstructions_until_they_are_back",
    "test_a_rollout_finishes_through_crashes_and_no_group_mixes_versions",
)
MOST_TOGETHER = 12


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    """Spreads each file's tests over the run, so that those which keep cores busy do not meet.
    Tests that share a module's fixture go in groups, and early, as those are long."""
    if not config.getoption("loadgroup", False):
        return
    files = defaultdict(list)
    for item in items:
        files[item.path].append(item)
    places = {}
    for number, (path, tests) in enumerate(files.items()):
        for index, test in enumerate(tests):
            place = (index + number / len(files)) / len(tests)
            if (shared := shared_fixtures(test)) is not None:
                test.add_marker(
                    pytest.mark.xdist_group(f"{path.stem}{shared}-{index // MOST_TOGETHER}")
                )
                place /= 4
            places[test] = -1 if test.originalname in LONGEST else place
    items.sort(key=places.__getitem__)


def shared_fixtures(test: pytest.Function) -> str | None:
    """Which of their cases it needs, if it has any fixtures that last as long as its module."""
    definitions = test._fixtureinfo.name2fixturedefs
    names = [name for name, (*_, used) in definitions.items() if used.scope == "module"]
    cases = test.callspec.indices if hasattr(test, "callspec") else {}
    return "".join(f"-{cases[name]}" for name in names if name in cases) if names else None
