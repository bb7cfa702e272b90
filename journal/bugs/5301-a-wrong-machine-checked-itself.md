# 5301. A wrong machine checked itself, or outvoted a sound one

**Found by** an independent test of reconstructions and spot checks at `db498c4a`.

**How it showed.** A machine that was alone in its zone was wrong on every query and passed every spot check. A wrong machine with five servers got the sound one beside it fenced, though six more sound machines stood in other zones.

**The cause.** A check left out only the first server, and preferred its own zone. A vote counted servers, and ended at five of nine.

**The fix.** A check goes to another machine if there is one, and each machine has one vote ([5300](../5300-evidence-is-about-machines.md), which has the cost).

**The tests.** `crates/core/tests/frontend/machines.rs`.
