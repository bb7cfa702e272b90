# 2435. The order of first deploys did not always fit

**Found by** an independent test of [2239](2239-largest-first-lost-another-model.md). After an older model had grown, a restarted server could not load a later one that it had held. And an older model's load that hung kept the others waiting for two minutes.

**Cause.** Only one order was tried, and a wait could not tell a slow load from a stuck one.

**Fix.** If one of a starting server's bundles does not fit, it unloads its latest models until that loads, and then loads them again. If they no longer fit, the newcomer goes, so older models keep their place. Storing the order that had fitted would miss sets that were deployed before any server ran. A load is passed once the memory in use has stood still for 10 s.

**What failed.** An independent test found a server ready for 16 s while its sound models were unloaded. It now says so only afterwards, and unloads nothing from then on.

**Tests.** `test_a_restarted_server_loads_what_fitted_after_a_rollout` replaces an expected failure that looked only at the order. The next two guard a model that fits in no order. `a_load_that_stands_still_is_passed` is in `load_order.rs`.

**Cost.** A model that can never fit makes a start load the others twice, and they are not served in between. The server then says that it is ready without that one, as it does beside any model that fails to load, and `status` names it.
