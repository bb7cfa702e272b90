# 586. A line end behind a request made it look fresh

**How it showed.** In an attack on 320, clients sent line ends while they waited. After freezes, 5 of about 760 answers came up to 415 ms after their deadline, at a frontend and at a proxy.

**The cause.** The kernel keeps only the newest stamp on bytes that wait. We believed it for a request with nothing behind it, and line ends counted as nothing.

**The fix.** They count as something. Such a request's time runs from the start of the pause, as a pipelined one's does.

**The test.** `test_a_request_does_not_take_the_stamp_of_a_line_end_behind_it` in `tests/test_late_answers.py`. Both cases were seen to fail.

**The attack.** Over TLS, a key update behind a request did what the line end had done ([666](666-tls-hid-what-lent-its-stamp.md)).
