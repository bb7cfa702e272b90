# 822. Bodies that unpack to nothing held up a proxy's small ones

**How it showed.** Two callers sent a proxy 15 MB of empty gzip members each. For three seconds every other compressed request with a `timeout` of 40 ms was refused, and after 53 ms or so. A frontend answered them in 8 ms or less.

**The cause.** A body was [small](663-gzip-bombs-at-a-proxy.md) if it unpacked to little, however long that took. And each was unpacked in full even if its start showed its `timeout`.

**The fix.** A body whose first 2 KiB show its `timeout` is not unpacked at all, and one that is over 256 KiB when packed is large. A flood of smaller ones can still delay requests whose `timeout` comes late, by a quarter of the usual deadline.

**The test.** Both cases of `test_bodies_that_unpack_to_nothing_hold_up_no_other_at_a_proxy` in `tests/test_crowds.py` failed without the fix.

**The attack.** With 50 MB for each body, as the test now has, both of its cases still fail without the fix.
