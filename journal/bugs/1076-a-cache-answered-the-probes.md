# 1076. Triton's cache answered the probes

**How it showed.** An independent check of the clients and backends found it. A Triton with its response cache on was given another version's parity model. The servers saw the load and sent their probes, which all passed, and that model rebuilt answers for good.

**The cause.** The probes never change, and the cache outlives a load. So after its first run, no probe reached the weights.

**The fix.** The statistics that the server reads after each answer also count the cache's lookups. A model that has any is refused, with an error that names the setting. Fresh probes would not do, since the cache also keeps old answers to real queries.
The cost is that such a Triton must have its cache turned off for these models. A cache in a gateway, or behind one that hides the statistics, is not seen.

**The test.** `test_a_triton_whose_cache_would_answer_the_probes_is_refused` in `tests/test_backends.py` failed without the fix.

**The attack.** An independent check got past it with a cache on an ensemble's step ([1096](1096-the-cache-of-an-ensembles-step.md)).
