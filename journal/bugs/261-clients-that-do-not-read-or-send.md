# 261. Clients that read or sent nothing kept memory and places

**How it showed.** A few unread responses got everyone's photos refused for ten minutes. Clients that vanished with a stream open kept their
connections for ever.

**The cause.** Only requests had a time limit, and a stream counted as busy for as long as it was open.

**The fix.** A connection knows whether bytes wait for its client, and when any were last taken. It is closed after the read timeout without
progress, or ten seconds more for gRPC and relays. So a client that is paused for longer loses such a response. The kernel keeps only 256
KiB unsent, so that a slow reader's progress shows. A stream is busy only while it has a request, and gives up its place when places are
few. TCP's keep-alive finds machines that have gone.

**The test.** In `tests/test_idle_clients.py`, the tests of an unread HTTP response and of silent streams failed without the fix, and later that of an unread gRPC response, with its time limit taken out. In the
review's reproductions a photo was answered after 14 s, and a new client after 12 s.

**The attack.** On real processes, connections that read or finished nothing were part of the mix in [580](580-connections-held-what-nobody-counted.md). The memory came back once they had gone.
