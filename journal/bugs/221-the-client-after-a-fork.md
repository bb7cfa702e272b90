# 221. The Python client mixed up answers after a fork

**How it showed.** A parent got its child's scores as exact in 10 of 10 calls. A blocking client hung in the child.

**The cause.** Both processes used the same idle connection. The blocking client's thread does not exist in a child.

**The fix.** A client and each of its connections remember the process that opened them, and raise in any other. Closing there does nothing,
so the parent's proxy lives on. An `AsyncClient` that is made before a fork and opened after it works as before.

**The test.** The two tests of forks in `tests/test_client_lifetime.py`. Both failed without the fix, and the review's reproduction no
longer shows the bug.

**The attack.** An independent attempt had a child wait on a future that its parent had submitted, which never ended (entry 444).
