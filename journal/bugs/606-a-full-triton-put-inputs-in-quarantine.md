# 606. A full Triton put good inputs in quarantine

**How it showed.** A real Triton with a short queue was given more lanes than it had room for. 94 good queries were refused as `quarantined`, and 18 of 145 once the load had gone.

**The cause.** It answers 503 when its queue is full. [That counted as lost](422-a-full-backend-that-said-503.md), since a gateway says the same when an input has killed its worker.

**The fix.** After such a 503 the server reads [Triton's count of inferences](602-weights-that-change-in-a-running-backend.md). If that has not started again, nothing has died, and the 503 is taken as a 429. In the same case no input was then quarantined.
A backend that has no such count still cannot be told from a gateway, and should answer 429.

**The test.** `test_a_full_triton_puts_no_input_in_quarantine` in `tests/test_backends.py` failed without the fix.

**The attack.** An independent attempt found no way to tell a full backend with no statistics from a gateway whose worker an input has killed. `test_a_full_backend_that_says_503_and_has_no_statistics_blames_no_input` in `tests/test_wrong_backends.py` shows that case, and is expected to fail.
