# 625. A callback could hang the Python client for good

**How it showed.** Found while attacking [268](268-close-left-callers-waiting.md). After a future's callback had called `infer`, no call of any thread ended, whatever its deadline.

**The cause.** Callbacks run on the client's own thread, which then waited for itself.

**The fix.** `infer` raises there, and names `submit`. A callback that waits in some other way still holds up the other calls for that long, and the guide says so.

**The test.** `test_a_callback_cannot_hang_the_client_by_waiting_on_it` in `tests/test_client_lifetime.py` failed without the fix.

**The attack.** Callbacks that call `submit` held up nothing in [an independent attempt](622-a-child-waited-among-futures.md).
