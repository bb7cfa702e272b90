# 2239. Loading the largest first lost another model

**Found by** an independent test of the fix in 2236.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart in 700 MiB, a server refused a model of 90 MiB that it had held beside one of 100 MiB. | The larger loaded first, and the room for its jobs counted against the other's load. A file's size says nothing of that room. | A starting server loads by the models' rank, which is the order of their first deploys and has fitted before. Versions that are being rolled out come last. |
| One lost bundle kept a new server from every model for 20 s. | Loads waited to learn its size, though its fetch had failed. | A load waits only for earlier bundles, and a failure takes a bundle out of the queue. |
| From reading: a rollback's load could wait two minutes behind a larger one. | Every load was in the queue. | Only those with which the server starts are. |

**Tests.** `test_a_server_that_starts_short_of_memory_loads_in_the_order_of_deployment`, `the_host_hears_of_a_bundle_that_cannot_be_fetched` and those in `load_order.rs`. They check the order, since a set that is tight enough to lose a model did not always fit to begin with.

**Cost.** None on a query's path. A starting server's loads take turns unless it has room for five times their files and 1 GiB for jobs, which is a guess. Under any limit, an older model's fetch that hangs still holds up the later ones for 20 s.

**Left.** Rank is not the order of loading if an older model has since had a new version or placement. Such a set, or one that was deployed before any server ran, may fit only in an order that is not tried. In 500 MiB, a model of 64 MiB was lost twice out of twice after an older one had grown to 68 MiB with jobs of 75. `test_a_restarted_server_keeps_to_the_order_that_fitted_after_a_rollout` is its expected failure. A fix would unload and try another order, which was not built.
