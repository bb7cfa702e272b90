# 1037. Two versions shared a batch

**How it showed.** An independent check of clients and backends found it. A real Triton batched a dynamically quantised model under `--backend-model '{model}'`, and the same file was rolled out as version 2.
Its probes were batched with version 1's queries. Three or four of those got wrong scores that were marked `exact`, and the sound rollout was stopped.

**The cause.** A model whose rows can affect each other gets one request at a time. That was kept for each bundle, and two bundles had one name in the backend.

**The fix.** It is kept for each name, for as long as any bundle that uses the name needs it. So another file's probes wait their turn too. Parity queries of unlike sizes are now kept apart by name as well.
The cost is that versions which share a name share that one lane.

**The test.** `test_versions_that_share_a_name_give_the_backend_nothing_to_batch` in `tests/test_backend_names.py` failed before.

**The attack.** An independent check repeated the rollout on a real Triton, and no answer changed.
