# 878. An array passed for a request

**How it showed.** In an attack on [the walk](756-more-that-passed-for-a-timeout.md), a frontend answered a body that was an array of eleven values, with its parameters second. The walk sees no `timeout` there, so a proxy would go by the default deadline.

**The cause.** The parser takes an array for an object's members in their order.

**The fix.** Such a body is `bad_input`.

**The test.** `test_a_frontend_takes_no_array_for_a_request_since_a_proxy_would_miss_its_timeout` in `tests/test_late_refusals.py` failed without the fix.

**The attack.** A real frontend and a proxy answered an object with blanks before it, and refused an array behind a line's end.
