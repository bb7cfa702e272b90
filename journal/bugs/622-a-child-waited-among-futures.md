# 622. A fork's child waited among futures for its parent's call

**How it showed.** In the child, `concurrent.futures.wait` never returned for a call that was pending at the fork.

**The cause.** [Only `result` and `exception`](444-a-child-waited-for-its-parents-call.md) knew of the fork, and `wait` calls neither.

**The fix.** At a fork, the child fails every pending future, so each way of waiting ends. It first gives them new locks, and drops their callbacks, which are the parent's to run. So `exception` now returns that error, where it raised it.

**The test.** `test_a_child_does_not_wait_for_its_parents_call` in `tests/test_client_lifetime.py` now waits in that way too, and failed without the fix.

**The attack.** An independent attempt forked 150 times while three threads submitted, cancelled and called back. No child waited, and the parent's 9,338 calls were answered.
