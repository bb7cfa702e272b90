# 705. A server now and then crashed as it stopped

**How it showed.** The test of a rolling upgrade failed once on a busy machine, since a node did not end cleanly. Of 858 servers that were then started and sent `SIGTERM`, two ended with a segmentation fault. None of 888 of release 0.2 did.

**The cause.** One had just logged that its model failed to run. An ordinary exit destroys ONNX Runtime's globals, while the server's checks of itself still run on their own thread.

**The fix.** A server that has finished, and written its log, ends with `_exit`. Then 1,893 servers were stopped in the same way, and none crashed.

**The test.** None shows the crash reliably, but [629](629-a-server-that-gave-up-failed-good-inputs.md)'s shows its cause. `test_a_rolling_upgrade_and_the_way_back_miss_nothing` checks every node's status, and now says which it was.

**The attack.** Twelve real servers were stopped under load. Each ended with status 0 and left the fleet, and all 855 requests were answered. A fatal error still reaches the log, as text and as JSON.
But a server that gives up still took the ordinary way out ([629](629-a-server-that-gave-up-failed-good-inputs.md)).
