# 2469. `status` blamed the servers of another kind

**Found by** an independent test of [2203](2203-a-fault-changed-the-kind-of-processor.md).

**How it showed.** Where an int8 model was kept from some servers, `status` said that frontends could not reach them, and advised replacing them.

**Cause.** A server that may run no model looks the same in a frontend's metrics as one that is lost.

**Fix.** `status` reads the stored choice of processor. Such a server is not lost if it answers, and if only such servers are left, the check fails with that cause.

**Test.** `test_status_says_why_the_other_kind_is_idle`, which failed before.

**Cost.** None.
