# 481. `bench` checked neither `digest` nor `confidence`, and excused too much

**How it showed.** A review read the checker. An answer could carry any digest, and a reconstruction any confidence. A connection could break while its frontend was only frozen or slow.

**The cause.** The clients recorded neither mark, and any fault on a frontend counted as an excuse.

**The fix.** Both marks are recorded. The digest must be that of the answer's version, unless another system is under test, and the confidence must be within 1e-4 of what decoding the group again gives.
Only a kill or a cut excuses a broken connection. A query takes about 70 more bytes of the clients' memory, and records have a new format, so `tailcut check` cannot read earlier ones.

**The test.** `a_wrong_digest`, `a_wrong_confidence` and `only_a_kill_or_a_cut_of_its_frontend_excuses_a_broken_connection` in `lab/bench/tests/checker.rs` plant each breach.
In three runs of `tests/test_bench.py` on a busy machine, no connection broke in a freeze.
