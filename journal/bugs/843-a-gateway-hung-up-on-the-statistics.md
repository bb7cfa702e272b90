# 843. A gateway that hung up on the statistics stopped a load

**How it showed.** A gateway passed inferences on to a real Triton, and closed the connection when it was asked for statistics, as nginx can. The version never loaded.

**The cause.** [Only a response](643-a-gateway-hid-the-statistics.md) counted as a refusal.

**The fix.** Statistics count as hidden if five tries do not bring them, and the model says that it is ready after each. It costs nothing.

**The test.** The third case of `test_a_gateway_need_not_let_tritons_statistics_through` in `tests/test_backends.py` failed without the fix.

**The attack.** Gateways that answered a request for statistics with 200 and no statistics, 401, 404 or 429 were each put before a real Triton, and the version loaded and answered. One that never answers was not tried.
