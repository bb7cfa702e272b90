# 5304. Three lost connections fenced a server

**Found by** an independent reading of the code at `db498c4a`, as a lead. The test below confirmed it.

**The cause.** A recheck's input may be what ends its server, so it was sent three times at most, and the third loss counted as a failed recheck. A reset connection is such a loss too, and the count never fell.

**The fix.** Only a wrong output is a verdict. After three losses in a row the server stays out, and gets the input once a minute. So a server that the input does crash now loses a worker each minute, and `status` calls it accused and not fenced.

**The tests.** `lost_connections_fence_nobody` in `crates/core/tests/frontend/machines.rs`. A test in `rechecks.rs` expected the fence. It now expects none, the same three crashes, and that the server answers no query.
