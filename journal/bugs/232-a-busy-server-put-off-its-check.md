# 232. A busy server put off its check

**How it showed.** A busy server of a 90 ms model was wrong for 10 s after a flip, where 4 were promised.

**The cause.** A check ran at the lowest priority, which gets a seventieth of a busy core, and a wrong probe was run again before the server left.

**The fix.** A check has that priority only while it would still end within a second. The server leaves at the first mismatch, and asks again afterwards. A copy is checked just before its turn in service, so a wrong one never has another.
The longest period is 3 s. A model of over about 5 ms is now checked at normal priority, which [held up](../150-a-server-judges-itself.md#what-a-check-costs-a-busy-server) most of one query for each check on a full core.

**The test.** `test_a_busy_server_does_not_put_off_a_slow_check` in `tests/test_self_checks.py` failed without the fix. A review's reproduction had no wrong answer, busy or not.

**The attack.** An independent attempt kept a real server of a slow model busy on one core, and flipped a bit outside the seal. It left service in 2.3 s.
