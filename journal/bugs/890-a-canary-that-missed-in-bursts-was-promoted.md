# 890. A canary that missed in bursts was promoted

**How it showed.** A canary had all the traffic and answered 48 requests. Then the server became too slow for both versions, as it does if the canary takes its cores, and 240 were missed. It was promoted. The delays were injected. Three real models that took a core on some inputs were rolled back, but they had answered under a tenth.

**The cause.** The fix of [journal 755](755-timeouts-that-are-seldom-met.md) excused such misses if the canary had answered a tenth, and the old version did no better. But the old version is asked only just after a miss, when the cores are taken, so it never does better. That held wherever a deadline is under twice the model's time, as 60 ms is for a model of 32.

**The fix.** We undid it, since to promote a bad canary is worse than to roll back a sound one. The cost is that journal 755's bug is open again.

**The test.** `test_a_canary_goes_if_the_servers_are_too_slow_for_most_of_its_time` in `tests/test_canaries.py`. It failed before.

**The changed test.** A second reader found `test_a_timeout_that_both_versions_seldom_meet_does_not_condemn_the_canary` rightly marked as expected to fail. But its workload had changed so that no request met the `timeout`, which is not that bug, and a fix would have gone unseen. The first workload is back. It failed 3 of 3 runs, with 77% missed each time.
