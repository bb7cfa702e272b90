# 5255. The cached way back lacked answers that were recorded later

**Found by** an independent test of rollbacks at 49754370.

**How it showed.** After `record-answers` on the previous version, a rollback needed the bundle store again, and the bad version served on while that was down.

**Cause.** A node fetched the way back once for each digest, and known answers are no part of the digest.

**Fix.** It fetches again whenever the version's record changes.

**Test.** `test_heirs.py::test_known_answers_that_are_recorded_later_are_kept_for_a_rollback_too`.

**Cost.** None on a query's path. A cache that is deleted under a running node is still not filled again until the record changes.
