# 422. A full backend that said 503 was taken for dead

**How it showed.** A backend that was only full answered 503 where others answer 429, and its server left service.

**The cause.** A 503 always meant a gateway whose worker had died, so a probe's five tries came at once and were used up.

**The fix.** After a 503 the server asks whether the model is ready. If so, a probe waits for room, for as long as the timeout. A gateway may always say that it is ready, so the query still counts as lost, that connection
is probed again, and the backend goes on probation. It costs one more request for each 503, and a dead worker behind such a gateway is withdrawn a timeout later.

**The test.** `test_a_backend_that_says_503_while_it_is_ready_stays_in_service` in `tests/test_wrong_backends.py` failed without the fix. `test_a_gateway_that_is_always_ready_hides_no_restart_with_old_weights` passes before and after it.

**The attack.** An independent attempt [broke it](513-a-503-hid-a-wrong-parity-model.md). Another, on a real Triton with a full queue, saw the server stay in service and [good inputs go into quarantine](606-a-full-triton-put-inputs-in-quarantine.md).
