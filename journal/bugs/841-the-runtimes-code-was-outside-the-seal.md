# 841. The runtime's code was outside the seal

**How it showed.** A bit was flipped in a constant of ONNX Runtime's sigmoid. A model that needs it only for black images gave a wrong exact answer, and no probe showed it.

**The cause.** [The seal](600-operators-are-sealed-too.md) had only what a model allocates.

**The fix.** **In part.** A server also has a checksum of that library's code and constants. It reads them every 3 to 6 s, and after each run of a model that takes ten times as long as the reading. If they have changed it exits, since no reload could mend them.
They are 34 MB, and a reading took 1.2 to 1.5 ms. So a model of over 12 to 15 ms is covered, and pays a tenth at most: 4% for one of 32 ms. All of the library is now resident, though processes share it. A debugger's breakpoint in it ends the server.

**What is left.** A quicker model gives wrong answers until the next check. A reading after each run would add a sixth to EfficientNet-Lite0's 7.4 ms, on top of [9% for its weights](233-wrong-until-the-next-probe.md), and make the demo's model over ten times as slow. A fleet has a quarter to spare.
The graph's plan, our own code and a value in the middle of an inference are still outside. Only a second run of every query would see them all, which is 100% more work.

**The test.** `test_no_answer_of_a_slow_model_leaves_with_a_fault_in_the_code` in `tests/test_seals.py` failed without the fix, and the one before it holds the schedule. `test_no_answer_of_a_quick_model_leaves_with_a_fault_in_the_code` shows what is left, and is expected to fail.

**The attack.** A debugger attached to a server, took every thread's backtrace and left, and the server went on. No server was convicted under the six libraries that were [preloaded](640-a-preloaded-allocator-crashed-the-server.md) and started.
