# 1077. A frontend stayed on a version that was only mirrored

**How it showed.** An independent check of the core found it. Version 2 was rolled back and then mirrored while a frontend was away. The frontend came back, could not fetch version 1, and answered every query from 2.

**The cause.** Until the right version had loaded, a frontend stayed on its last one if that was live. A version is live while it is loading or on trial, too.

**The fix.** It stays only on the version that a promotion is leaving, and otherwise refuses.

**The test.** `test_nor_does_it_once_the_bad_one_is_mirrored` in `tests/test_withdrawals.py` failed without the fix.

**The attack.** An independent check ran twelve rounds of mirror, rollback and promotion while nodes were killed and lost their caches. None of about 17,800 answers came from the wrong version.
