# 1015. Absent servers let a wrong one back

**How it showed.** In the core's harness, five sound servers of eight offered nothing for a while, as they do when they pause, drain or load. Two that were wrong alike on a rare input then acquitted a third [on appeal](906-lost-verdicts-drained-a-fleet.md). It stayed in service after the five had come back and the two had left.

**The cause.** A server that was out of reach counted against an appeal, but one that was linked and did not offer the version did not count at all.

**The fix.** Every listed server that the version is placed on counts, if the frontend has a link for it, whether or not it offers the version.
The cost is that a mended server waits while half of those are paused, loading or unable to load. An outvoted one counts so during its pause.

**What is left.** The same happens if the sound servers leave the fleet, as killed ones do when their leases end. A frontend also hears only its own servers, so one whose servers are mostly wrong alike can acquit for all.
Either takes two more servers that are wrong in the same way and have not been found out, and that frontend's clients get their wrong answers anyway. But the acquittal outlasts them, until a spot check finds the server again.
The server would have to keep the input after its acquittal, and be tried again whenever the fleet changed. [It now is](1030-an-acquittal-outlasted-its-majority.md). Appeals stay, since without them a whole fleet of sound servers could stay out.

**The test.** In `crates/core/tests/frontend/confessions.rs`, `so_do_servers_that_drain_or_pause_or_have_yet_to_load` failed before, and `but_not_servers_that_the_version_is_not_placed_on` guards the cost.
The test of what was left was expected to fail until then. None of it was tried on real processes.
