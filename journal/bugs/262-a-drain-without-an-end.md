# 262. A drain never ended, or cut a response short

**How it showed.** A gRPC client that read nothing and kept calling kept a frontend or a proxy from exiting. A response that was being read
was cut off a second after the drain.

**The cause.** Any call counted as activity, and bytes that were being written did not.

**The fix.** Calls that come over a second after a client was told to go are refused, and count for nothing. A response that is being taken
is waited for, until a last moment: the longest `timeout` and the read timeout, 70 s by default.

**The test.** Both tests of drains in `tests/test_idle_clients.py` failed without the fix. In the review's reproductions both doors had
exited after 4 s, and the whole response came.

**The attack.** Eight kinds of client kept sending to a real frontend and proxy through a drain: line ends, probes, pings, messages, and heads and bodies a byte at a time. With a read timeout of 1.5 s, both had exited within 4 s.
