# 400. A rollout took an open request's version away

**How it showed.** A patient batch was taken just before an ordinary rollout, and one of four servers was killed 6 s later. The batch was refused as `unavailable`. `8b21706` answers it.

**The cause.** Since journal 237, servers let the old version go 2 s after the rollout ends. Jobs that they hold still run, but none can be sent again, and a request may last 60 s.

**The fix.** Each request holds a token of the epoch in which its frontend took it. During the promotion a frontend reports whether any earlier one is still held, and the
rollout ends only when none is, or after 60 s. So the command takes as much longer as those requests do. A rollback does not wait, nor does a driver of an older release.
A request that names the old version during the promotion still has only the 2 s.

**The test.** `test_a_rollout_leaves_an_open_request_its_version` in `tests/test_withdrawals.py`, and `a_rollout_ends_only_after_the_requests_that_were_given_the_old_version`. Both failed without the fix.

**The attack.** On real processes, a request that was still being parsed lost its version. See [journal 528](528-a-request-that-was-still-being-parsed.md).
