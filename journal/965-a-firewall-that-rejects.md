# 965. A firewall that rejects makes a live node look dead

**How it showed.** A server and a frontend were cut off from the store, and a closed port in their traces stood for a firewall. `rollback` exited 0, and they went on answering with the withdrawn version.

**The cause.** A node whose port refuses a connection is taken for dead, and its trace is removed. A firewall's refusal is the same error.

**The fix.** There is none, and we tried none. Without that rule, every node that crashed would fail the next `rollback`, and `--forget-absent` would be passed from habit, with the same result. The guide says to have firewalls drop connections.

**The test.** `test_nodes_behind_a_firewall_that_rejects_are_not_taken_for_dead` in `tests/test_cut_off.py` is expected to fail.
