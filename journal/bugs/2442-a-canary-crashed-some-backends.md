# 2442. A canary that crashed some backends was promoted

**Found by** an independent test of [2431](2431-a-crashed-backend-was-an-outage.md) on five real Tritons. A version that crashed one on every 25th query was promoted with two to four of them dead. Release 0.4 did the same.

**Cause.** A lost job is answered elsewhere, so the canary misses nothing. And a server counted as having the version though its backend was down.

**Fix.** Such a server no longer counts, so a promotion waits for nine in ten backends, and the rollout goes back at its timeout.

**Test.** `test_a_server_whose_backend_is_down_does_not_count_towards_a_promotion`.

**Cost.** Backends that are down for another reason hold a promotion, as they hold a load.

**Left,** with an expected failure: it is promoted if the backends are back by then. A busy backend dies with jobs of both versions in it, so counting losses would not tell them apart. [2620](2620-a-canary-outlived-its-crashes.md) takes that up.
