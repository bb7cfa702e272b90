# 530. A canary that answered nothing was promoted

**How it showed.** On real processes, a canary that was far too slow filled both servers. It missed 445 of 445 requests and the old version 427 of 445, and it was promoted. It was the same at a share of a fifth.

**The cause.** Trouble that hits both versions alike does not count, and this trouble was the canary's own.

**The fix.** A canary that has missed most of at least 20 requests is not promoted, unless it answered two thirds as often as the old version, and so answered some. It has 20 s more, in case the fleet was in trouble for another reason, and is then rolled back. So a rollout through an outage of that length now fails. A canary that is held stays until somebody gives an order.

**The test.** `a_canary_that_starves_the_old_version_too_is_not_promoted` in `crates/fleet/src/rollout/tests.rs` has those counts.

**The attack.** Sound rollouts finished under load though the only server was frozen for 5 s or 30 s, or dead for 8 s, from the middle of an 8 s canary. A canary could slip past this rule by having its misses excused ([journal 683](683-a-canary-whose-misses-were-all-excused.md)).
