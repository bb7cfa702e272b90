# 643. A gateway that hid the statistics stopped a load

**How it showed.** A gateway passed inferences on to a real Triton, and answered 400 for its statistics. The version never loaded, and the error blamed its weights.

**The cause.** Only five status codes were taken to mean that [the count](602-weights-that-change-in-a-running-backend.md) is not to be had.

**The fix.** Before its first probes, and after a check that failed, the server asks for the statistics of a model that is ready. If it is refused five times, in whatever way, it warns and does without them.

**The test.** `test_a_gateway_need_not_let_tritons_statistics_through` in `tests/test_backends.py` failed without the fix.

**The attack.** An independent attempt broke it with [a gateway that hangs up](843-a-gateway-hung-up-on-the-statistics.md).
