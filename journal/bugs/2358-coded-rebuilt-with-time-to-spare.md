# 2358. `coded` rebuilt with time to spare

**How it showed.** The fix of [2155](2155-rebuilt-with-seconds-to-spare.md) left `coded` out. A query that lost its server was rebuilt there, though it had seconds to run again.

**The cause.** We had read "parity on every query" as a wish for reconstructions. It only says when parity is sent.

**The fix.** The exception is gone. Only `parm`, which never sends a job again, takes the first answer.

**The cost.** One more job for each such query, and its answer comes that much later.

**The test.** `nor_is_it_under_coded`.
