# 550. A frontend lacked racks that the fleet had

**How it showed.** In the core's harness, a fleet had one rack of 93 servers and four of two. A group and its parity query ran on two racks, where five are promised.

**The cause.** A frontend's servers are stretches of a ring on which each rack is spread evenly, so a stretch seldom has a small rack.

**The fix.** Its first stretch takes the next server of each rack that it lacks, up to eight racks. Small racks then have more frontends, and more jobs while they have room. Even racks are dealt as before.

**The test.** `a_frontend_of_a_large_fleet_finds_the_small_racks_beside_a_large_one` in `crates/core/tests/frontend/racks.rs` failed before. That file also tries one to six racks, and servers that change racks, which showed no bug.

**The attack.** Simulated, with 40 frontends and four racks of two beside one of 142 servers, the small racks cost a little. Over two seeds, 0.004% was missed at half load and 0.095% at three quarters, against 0.002% and 0.070% without the fix.
