# 277. A large answer was never read

**How it showed.** A server never became ready if its backend's JSON passed 10 MiB, though the outputs were within the 4 MB that are allowed.

**The cause.** The HTTP client's own limit passed for a backend that is down.

**The fix.** The limit is 32 times the largest output, and to pass it is an error that says so.

**The test.** `test_an_answer_of_over_ten_megabytes_of_json_is_read` in `tests/test_wrong_backends.py` failed without the fix. In a review's reproduction the server became ready.

**The attack.** An independent attempt read an output of 900,000 floats from a real MLServer, as JSON, and from a real Triton. Both matched the model's.
