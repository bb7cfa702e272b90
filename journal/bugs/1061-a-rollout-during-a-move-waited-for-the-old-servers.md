# 1061. A rollout that began during a move waited for the old servers

**How it showed.** An independent check of the operator's commands found it. A model was moving from five servers to two when a rollout began. That stood still until `--load-timeout-s`, and was rolled back.

**The cause.** A rollout needs more than half as many servers as held the model at its start, and during a move both placements hold it.

**The fix.** It counts the smaller of the two, since the move may end at either.

**The test.** `test_a_rollout_that_starts_during_a_move_to_fewer_servers_ends` in `tests/test_new_homes.py` failed before.

**The attack.** On an independent check's secured fleet, a rollout that began during a move finished.
