# 1127. A namesake that never joined erased a trace

**How it showed.** An independent attack on [1090](1090-a-node-served-before-it-left-a-trace.md) found it. A frontend was cut off, and another started under its name and never joined. Commands then no longer looked for the first, which served on.

**The cause.** That fix had a node write its trace before it loads, and a name has only one trace.

**The fix.** A node leaves the trace of one at another address alone until it has joined.

**What is left.** A node that loads under the name of one that crashed at another address has no trace of its own meanwhile. If it is cut off just then, and the first is shown to be dead, it is not missed.
To mend that takes several traces for a name, and rules for when each goes. We did not try it.

**The test.** `test_a_namesake_that_never_joins_does_not_erase_a_trace` in `tests/test_recalls.py` failed before.
`test_a_frontend_that_loads_under_the_name_of_one_that_crashed_is_missed_too` shows what is left, and is expected to fail.

**The attack.** An independent check's namesake that never joined did not hide a frozen frontend.
