# 282. A frontend tried only 80 servers

**How it showed.** It was found by reading. In a test with one live server among 750, a frontend did not reach it.

**The cause.** A frontend took at most 64 stand-ins for servers that were out, in case the trouble was its own.

**The fix.** While those leave it short, it tries the rest of the pool in turn, 128 every two seconds, and keeps those
that serve. A frontend that is cut off therefore dials up to 128 more.

**The test.** `a_frontend_finds_the_last_server_of_a_large_fleet` in `crates/core/tests/frontend/subsets.rs` failed
before.

**The attack.** An independent attempt, in the core's harness, left one of 750 servers alive, and then another in its place, eight times. Each was found within 15 s, as a test in `subsets.rs` now holds.
