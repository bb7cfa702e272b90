# 705. A server now and then crashed as it stopped

**How it showed.** The test of a rolling upgrade failed once on a busy machine, since a node did not end cleanly. Of 858 servers that were then started and sent `SIGTERM`, two ended with a segmentation fault. None of 888 of release 0.2 did.

**The cause.** One had just logged that its model failed to run. An ordinary exit destroys ONNX Runtime's globals, while the server's checks of itself still run on their own thread.

**The fix.** A server that has finished, and written its log, ends with `_exit`. Then 1,893 servers were stopped in the same way, and none crashed.

**The test.** [629](629-a-server-that-gave-up-failed-good-inputs.md)'s shows that no exit hook runs. None shows the crash itself reliably. `test_a_rolling_upgrade_and_the_way_back_miss_nothing` checks every node's status, and now says which it was.
