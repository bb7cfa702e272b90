# 604. Triton ignored a second upload

**How it showed.** After a bit was flipped in a real Triton's weights, its server uploaded the model again, and stayed out of service for good.

**The cause.** If a load has the configuration that it already holds, Triton 2.51 answers that it has succeeded, and keeps the old weights.

**The fix.** Each upload has a parameter of its own, `tailcut_upload`. A dispute now really makes Triton load the model again.

**The test.** `test_an_upload_mends_a_triton_whose_weights_are_damaged` in `tests/test_backends.py` failed without the fix.

**The attack.** Three servers uploaded to one real Triton as they started, and answered every query. Nothing else was tried.
