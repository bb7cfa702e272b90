# 1034. An idle frontend's five seconds stood still

**How it showed.** An independent check of serving under faults found it. After 8 s of busy traffic and 12 s of none, queries came whose `timeout` was a little short for the model.
All of some 260 answers in the next five seconds were rebuilt, though `--most-rebuilt` was 5% and no server had failed.

**The cause.** The five seconds were counted as fifty reviews, and an idle frontend makes none. So it kept the allowance of its last busy spell.

**The fix.** A frontend that wakes counts the reviews that it has missed.
The cost is that the first burst after an idle spell, or after a long pause of the frontend, has no allowance from before. Queries with no room are then refused, as at a new frontend.

**The test.** `answers_from_before_an_idle_spell_allow_none` in `crates/core/tests/frontend/busy.rs` failed before.

**The attack.** An independent check only repeated the case, and it held.
