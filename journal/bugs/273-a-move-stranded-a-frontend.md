# 273. A move stranded a frontend, and could stall

**How it showed.** A frontend that was cut off from the store refused every query once the model had moved. And a move hung for five minutes if another setting changed meanwhile.

**The cause.** The old servers let go at once, since other frontends would have gone on using them. The command waited for exactly its own epoch of the settings.

**The fix.** Frontends that know a model's placement leave other servers alone, so those can keep it until it has had no job for 30 s. The command accepts any later epoch, and stops if another move overtakes it.
The old servers' memory is freed 30 s later than it was, or not while frontends of an older release use them. A frontend that was cut off and quiet for that long still refused, until [journal 523](523-a-move-waits-for-absent-frontends.md).

**The test.** `test_a_move_does_not_strand_a_frontend_that_is_cut_off` in `tests/test_withdrawals.py`, and `test_a_move_ends_though_another_setting_changed_meanwhile` in `tests/test_commands.py`. Both fail on `8b21706`, and a review's two reproductions no longer show the bug.

**The attack.** An independent attempt only read this fix. It judged the changed test of a move, which must now wait for the old server to let go: traffic goes on meanwhile, so it still fails if frontends keep using that server.
