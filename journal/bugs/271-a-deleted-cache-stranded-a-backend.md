# 271. A deleted cache stranded a backend

**How it showed.** After its cache was deleted, a server could not upload its models to a backend that had restarted, and stayed out for good.

**The cause.** It read the files by their path.

**The fix.** A server holds the two model files open, and reads those if the path fails. They are verified as before. Their disk space is freed only when the version retires.

**The test.** `test_a_backend_is_given_its_model_again_after_the_cache_was_deleted` in `tests/test_wrong_backends.py` failed without the fix. `test_a_server_that_is_wrong_and_cannot_reload_exits` now damages the files, since deleting them no longer stops a reload. In a review's reproduction the server was back in 2 s.

**The attack.** An independent attempt deleted the cache and killed a real Triton under load. The server was back about 2 s after Triton was. It also found that [a running Triton ignored the upload](604-triton-ignored-a-second-upload.md). The test that now damages the files, where it deleted them, asserts the same exit for the same reason.
