# 403. A rollback was confirmed as the last one was given up

**How it showed.** By reading, and then in a unit test. While a way back that had failed was being wound up, which can take 20 s, `rollout rollback` was accepted, and the bad version served on.

**The cause.** Any rollout that was turning back passed for the rollback that was asked for, even one that turns back to the bad version.

**The fix.** The order is refused then, and says when to give it again.

**The test.** `a_rollback_is_not_confirmed_while_the_last_one_is_being_given_up` in `crates/fleet/src/rollout/tests.rs`. It failed without the fix.

**The attack.** On real processes, nine pairs of orders were raced, and each ended as one order of the two would. None met a way back that was being given up.
