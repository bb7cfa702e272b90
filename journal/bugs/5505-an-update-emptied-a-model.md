# 5505. A rolling update took a model off every server

**Found by** an independent test of the operator's tools at `bcf0bbb2`. [4451](../4451-a-rolling-update-outran-slow-models.md) had noted the hole.

**How it showed.** Three servers held a model in int8 and one in floats, and were replaced by servers with another ONNX Runtime. Each refused the second model, loaded the first, and passed `/ready`. Then 20 of 20 queries for the second were `unavailable`.

**Cause.** A server was ready once it had tried every model, whatever came of it. Too little memory or an older processor would have done the same.

**Fix.** A server is not ready while it refuses a version that another server holds (`node/readiness.rs`). If no server holds it, halting saves nothing, and would block the update that may mend it. It serves its other models meanwhile. The update now stops at its first server, and 20 of 20 are answered.

**Test.** `test_a_server_is_not_ready_while_it_refuses_a_model_that_another_has`.

**Cost.** A server that is meant to lack a model stays unready until that model is placed elsewhere. Such a server reads the fleet's reports every 30 s.

**What the first fix left.** It counted only a load that failed. An independent test at `49754370` emptied a model with new servers that lacked its mount. A fetch that has failed now counts too (`test_a_server_is_not_ready_while_it_cannot_fetch_a_model_that_another_has`). One that hangs still does not.
