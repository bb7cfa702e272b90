# 255. A failing canary was promoted on stale counts

**How it showed.** A canary that failed every request was promoted if the store changed every second, or if its frontend was cut off.

**The cause.** Each change began the timer for reviewing the counts afresh, and a report with no counts, or no report, passed for consent.

**The fix.** The timer is steady. When the canary's time is up the record gets a new epoch, which each frontend answers with its latest counts, and four in five of the canary's requests must have ended.
The rollout remembers which frontends ran it. If one has gone and the rest tried it less than 20 times, it waits for as many again, and is given up at its timeout. One
frontend's verdict is enough to roll back, since that frontend stops counting. It costs one more step, and an idle fleet that loses a frontend for good during a canary needs `promote --force`.

**The test.** `test_a_busy_store_does_not_put_off_a_canarys_review` and `test_a_canary_is_not_promoted_while_its_frontend_is_cut_off` in `tests/test_withdrawals.py`. Both fail on `8b21706`, and a review's two reproductions no longer show the bug.
`crates/fleet/src/rollout/tests.rs` has the finer cases.

**The attack.** An independent attempt modelled one frontend's verdict among 100. With k up to 4 it condemned no sound canary. With longer runs it did, which journal 402 mends. No large fleet of real processes was tried.
