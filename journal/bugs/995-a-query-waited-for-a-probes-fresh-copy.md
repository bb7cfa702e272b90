# 995. A query waited for a probe's fresh copy

**How it showed.** A probe of one model hung in [its fresh copy](945-a-fresh-copy-hung-unwatched.md) as it loaded. A query of another model then needed a fresh copy, and its lane never came back.

**The cause.** All fresh copies took turns under one lock, to bound their memory. Those of probes and loads have no watchdog, and may run at the lowest priority.

**The fix.** Only queries take turns, and the server exits if one of those hangs. The cost is that the loader and each model's examiner may each hold one more copy at the same time.

**The test.** `test_a_probe_that_hangs_in_its_fresh_copy_holds_up_no_query` in `tests/test_seals.py` failed without the fix.
