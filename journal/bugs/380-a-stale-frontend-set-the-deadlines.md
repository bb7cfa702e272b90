# 380. A stale frontend set a proxy's deadlines

**How it showed.** By reading, and then in a test: a proxy gave up after 20 ms, because one of two frontends said so.

**The cause.** It kept whichever table of default deadlines it had heard last.

**The fix.** It keeps each frontend's, and goes by the median, or in a tie by the longer.

**The test.** `test_a_frontend_that_is_behind_does_not_set_a_models_deadline`, in `tests/test_proxy_fleets.py`, failed before the fix.

**The attack.** A real proxy had two frontends with default deadlines of 2 s and 20 ms, and the first was frozen. It gave up on a question about the first one's model after 2 s, as it should. Nothing else was tried.
