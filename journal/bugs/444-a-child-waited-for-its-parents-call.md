# 444. A fork's child waited for its parent's call

**How it showed.** In the child, `result()` of a future that was pending at the fork never returned.

**The cause.** The thread that completes it exists only in the parent, and entry 221 checked only new calls.

**The fix.** `result` and `exception` raise in another process unless the outcome had come. `concurrent.futures.wait` calls neither, and waited until [622](622-a-child-waited-among-futures.md).

**The test.** `test_a_child_does_not_wait_for_its_parents_call` failed without the fix.
