# 540. An outvoted server answered again before it was borne out

**How it showed.** A server that came back [still wrong](423-an-outvoted-server-came-back-still-wrong.md) answered clients until its first check, and a cut link or another frontend knew nothing of it.
One of [an older release](226-an-upgrade-ejected-healthy-servers.md) never left at all.

**The cause.** Leaving and returning were the server's own decisions, and its checks had passed while it was wrong. The frontend remembered only a link.

**The fix.** The frontend shuns the server's address for that version, throws away the outputs that it still owes, and collects none from it. It keeps the input, lists the server in the store,
and tries the input there every second. A third server is asked whenever that differs, so a false verdict does not last. Then each frontend has it run 100 queries that others have answered.
Wire version 4 has a new message with a server's tolerance, or a mixed fleet would lose its rarer processors.
The costs: a server that differs on one input stays out until it is mended or given a `--tolerance`, where it paused once. An older server's tolerance is not known, so it is shunned regardless.
Each return costs each frontend 100 jobs. What is left is in [the guide](../../docs/trust.md#a-server-that-is-wrong).

**The test.** `crates/core/tests/frontend/probation.rs`, which replaces the test that let one wrong answer through.
On real processes, `test_no_frontend_uses_an_outvoted_server_of_the_previous_release` in `tests/test_upgrade.py` failed before.
Five of the first file's tests fail with the shunning taken out. A server of this release was also restarted still wrong, and gave no wrong answer; once mended it was let back, and with a `--tolerance` it was never shunned.

**The attack.** An independent attempt broke it in three ways, which are mended: [700](700-trials-hid-a-wrong-server.md), [701](701-verdicts-left-no-server.md) and [702](702-rebuilt-from-a-culprits-output.md). [703](703-what-verdicts-still-get-wrong.md) has what is left.
The store gets only an address's hash and a digest, and an input goes only to servers.
