# 272. A slow bundle never came from S3

**How it showed.** A server whose download needed 40 s never joined.

**The cause.** The S3 client gave a whole request 30 s, and each try began at the first byte.

**The fix.** A download may take any time, so long as it is never silent for 30 s. An upload gets the time that it would take at 20 kB a second.

**The test.** `test_a_bundle_may_take_any_time_to_come_from_s3_while_it_keeps_coming`, in `tests/test_stores.py`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** On real processes, a stand-in for S3 broke off or stalled its first downloads, and the server joined. When it confirmed uploads and dropped them, `deploy` failed.
