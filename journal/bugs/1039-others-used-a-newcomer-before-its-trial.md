# 1039. Other frontends used a newcomer before its trial

**How it showed.** We found it while listing [the limits of verdicts](937-limits-of-verdicts-that-had-no-test.md). In the core's harness, an outvoted server came back at a new address, and gave a frontend that had not outvoted it 4 wrong answers in 20.

**The cause.** Only its accuser has the input, and so can try a newcomer. The other frontends used the newcomer until that had told it.

**The fix.** While a server that another frontend accuses is missing, a newcomer gets no queries for a second from when it first offers the version. That is time for the accuser to try it.
Only one waits at once, or one for each eight others, and none if under two others are in service. A frontend that holds back all of a wave of new servers could be left with too few.

The cost is that second for a sound newcomer. A frontend takes any accused server that it has no link to for missing.

**What is left.** The rest of a wave is used at once, and an accuser that is paused may take longer than a second. To close that, every frontend would need the tenant's input.
A server of an older release does not say that it was outvoted, and an older frontend cannot be told by the server. There the news takes half a second through the store, and we cannot change those releases.

**The test.** `a_verdict_follows_a_server_at_once_at_the_other_frontends_too` in `crates/core/tests/frontend/verdicts.rs` was expected to fail, and now passes. The first two tests in `newcomers.rs` beside it failed before, and the next three guard the cost.
Its last two are expected to fail: one for a wave, and one for an older release. It was not tried on real processes.

**The attack.** An independent check killed, stopped and froze an outvoted server, and brought it back at other addresses and under other names. A frontend that was not its accuser gave no wrong answer in about 10,000.
