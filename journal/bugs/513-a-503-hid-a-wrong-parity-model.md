# 513. A 503 hid a wrong parity model

**How it showed.** Behind a gateway that is always ready, a backend said 503 once and came back with a wrong parity model. Its server passed on up to 69 wrong parity outputs, and 39 of 93 reconstructions had the planted class.

**The cause.** [An earlier mend](422-a-full-backend-that-said-503.md) made such a 503 a doubt and not a break. Probation then vets the model's outputs, but nothing vets the parity model's.

**The fix.** After a doubt, the parity model takes all its probes before it gets another query. While a backend keeps saying 503, that adds to its load.

**The test.** `test_a_gateway_that_is_always_ready_hides_no_wrong_parity_model`, in `tests/test_wrong_backends.py`, failed before the fix. In six reruns of the first case no server's backend got more than one such query, which we take to have been under way already, and 2 reconstructions in all had the planted class.

**The attack.** An independent attempt filled a real Triton until it said 503, which showed [another bug](606-a-full-triton-put-inputs-in-quarantine.md). It did not try a real gateway, or a wrong parity model behind one.
