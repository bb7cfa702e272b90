# 824. A body that could never fit was told to retry

**How it showed.** With `--max-buffered-mb=16`, an idle frontend and an idle proxy refused a body of 16 MiB as `overloaded`, which clients retry.

**The cause.** Only `--max-body-mb` made a body `too_large`, though a large one can have no more than three quarters of the memory.

**The fix.** A body beyond that is `too_large`, and the message names the flag. A stream's message, and what a body unpacks to, are still `overloaded`, with advice to raise the same flag.

**The test.** `test_a_body_that_could_never_find_room_is_too_large_and_not_overloaded` in `tests/test_bad_input.py` failed without the fix.

**The attack.** With 16 MiB, a real frontend and a proxy answered bodies of 8 to 12 MiB, and called those of 12.01 and 13 `too_large`. None was `overloaded`.
