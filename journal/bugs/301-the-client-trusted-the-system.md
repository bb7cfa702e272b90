# 301. The Python client trusted the system's authorities

**How it showed.** With a `tls` context that had only a `capath`, it accepted a frontend that the system trusted, and sent it the token.

**The cause.** Such a context lists no authority until it has been used, and a proxy that is given none takes the system's.

**The fix.** A context that lists no authority is refused, with what to pass. Python cannot tell us its `capath`.

**The test.** `test_authorities_that_cannot_be_listed_are_not_replaced_by_the_systems`. It failed without the fix, and the review's
reproduction no longer shows the bug.

**The attack.** An independent attempt only read this fix and its test, and found no fault. A second found [two other settings that were dropped](624-the-client-dropped-what-it-was-asked.md).
