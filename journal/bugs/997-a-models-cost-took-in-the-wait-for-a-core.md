# 997. A model's cost took in the wait for a core

**How it showed.** A server timed a model at 13 ms. It then loaded a second version of it beside a busy loop, and timed that at 738 ms. The watchdog allows twenty times that time, so a hung inference had 15 s in place of one.

**The cause.** All five timed runs were one step at the lowest priority. The fastest counts, but no run of a slow model ends before it loses its core.

**The fix.** Each run is a step, and the last has the usual priority. In one run of the same case, the two times were 6 and 11 ms. The cost is that one inference of each kind competes with queries during a load.

**The test.** `the_wait_for_a_core_at_a_low_priority_is_not_timed` in `crates/server/src/priority.rs` fails if the last run is lowered too.
