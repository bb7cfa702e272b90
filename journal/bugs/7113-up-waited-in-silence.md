# 7113. `up` waited in silence for servers that refused a version

**Found by** an earlier test of exact answers ([5107](../5107-what-is-left-of-exact-answers.md)).

**How it showed.** After a change of ONNX Runtime, `up` printed nothing for two minutes.

**Cause.** The refusal was only in the servers' logs.

**Fix.** `up` prints each refusal with its hint, and names the store for `record-answers`, which can run while it waits. It does not record by itself, since that would change scores with no order.

**Test.** `test_up_says_why_its_servers_refuse_a_version`.

**Cost.** None.
