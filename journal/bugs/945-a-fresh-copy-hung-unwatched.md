# 945. A fresh copy hung, and nothing watched it

**How it showed.** A model wrote to its own weights, and a draw decided how long one of its operators ran. A query ended quickly, and then ran without end in [the fresh copy](840-a-change-that-a-model-makes-itself.md).
The lane never came back, and a minute later the server had not exited.

**The cause.** That run could be interrupted between operators, but only a query's own run had a watchdog that ends the process.

**The fix.** If the fresh copy of a query is still running for as long again after it was interrupted, the server exits, as it does for the query itself. That is after ten times `--inference-timeout-ms`.

**What is left.** The fresh copy of a probe, or of a run in a load, is still only interrupted, as [those runs themselves](278-a-model-looped-as-it-loaded.md) are. They may be starved at their low priority, and every server would exit on the same version.
[No query waits for one](995-a-query-waited-for-a-probes-fresh-copy.md).

**The test.** `test_a_server_exits_if_a_query_hangs_only_in_the_fresh_copy` in `tests/test_seals.py` failed without the fix.
