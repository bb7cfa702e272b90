# 7108. A rolling update outran a slow fetch

**Found by** [4451](../4451-a-rolling-update-outran-slow-models.md), which left it.

**How it showed.** A server was ready while it still fetched a model that others held, so an update could replace them all.

**Cause.** It waited for a fetch that had failed, and not for one that went on.

**Fix.** It is not ready while it lacks a bundle that another server holds, whatever the reason.

**Test.** `test_a_server_is_not_ready_while_it_still_fetches_a_model_that_another_has`.

**Cost.** A fetch that hangs halts the update, as one that fails does. That server serves its other models meanwhile.
