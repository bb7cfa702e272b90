# 2156. An expected failure fails for its own reason

**How it showed.** A review of the tests at 5ad347da found three ways in which a broken test could pass. A set-up that timed out counted as an expected failure. An error in the harness's own C skipped most tests of workers. And the audit excused a patient bad request that a proxy refused for its deadline.

**The fix.** An expected failure counts only if it comes from `final_check`, or from the test's last statement. On x86 a compiler's error fails the test. The audit's excuse is gone.

Tests still skip, and are listed, where the machine has no Docker engine or cannot trap `cpuid` or trace threads, since `make test` cannot install those.

**The test.** `a_damaged_photo_that_a_proxy_gave_up_on_with_time_left` in `tests/test_audit.py`.
