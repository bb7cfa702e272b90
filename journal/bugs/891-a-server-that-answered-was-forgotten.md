# 891. `--forget-absent` forgot a server that answered

**How it showed.** A server and a frontend were cut off from the store, and the key that signs recalls then changed, as it does with the admin token. `undeploy --forget-absent` reached the server, which heeded no recall. The command exited 0 with no warning, and the two served on.

**The cause.** The flag forgot every absent node that did not let go, even one that had just said what it serves. Large fleets need the flag often ([journal 782](782-nodes-were-forgotten-after-a-day.md)), so it would be passed from habit.

**The fix.** If an absent server answers and does not let go, the command forgets nobody, fails and names it.

**The test.** `test_a_server_that_answers_and_heeds_no_recall_is_not_forgotten` in `tests/test_cut_off.py`. It failed before.

**The attack.** On real processes, `rollback --forget-absent` failed twice running while such a server answered, and passed once it was killed. With the key unchanged, it recalled the version from a cut-off server, kept that one's trace, and forgot a frozen server beside it. The fix held. It cannot help [behind a firewall that rejects](965-a-firewall-that-rejects.md).
