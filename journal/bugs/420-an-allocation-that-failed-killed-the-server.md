# 420. An allocation that failed killed the server

**How it showed.** An input made a model ask for more memory than there is, and the server died of a segmentation fault. Before [the weights were sealed](233-wrong-until-the-next-probe.md), that input was refused as `model_failed`.

**The cause.** Our allocator returned a null pointer. ONNX Runtime expects a C++ exception, and used the pointer.

**The fix.** When ours has no memory, it asks ONNX Runtime's own allocator for an impossible amount, and lets that one's exception pass. It costs nothing.

**The test.** `test_an_input_that_asks_for_more_memory_than_there_is_kills_no_server` in `tests/test_self_checks.py` failed without the fix. The case that first showed it now gets `model_failed`, and its server lives.

**The attack.** An independent attempt limited a real server's address space, so that a vector inside an operator could not be had, on one thread and on two. The input got `model_failed`, and the next was answered.
