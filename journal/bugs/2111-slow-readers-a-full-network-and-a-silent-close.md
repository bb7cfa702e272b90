# Slow readers, a full network, and a proxy that closed with no response

**Found by** the checks of [1320](../1320-the-new-designs-checked.md), a run of `kestrel` behind proxies ([1501](../1501-a-full-network.md)), and one failure of a test. None of them is mended here.

- **Slow readers.** The clients of [1320](../1320-the-new-designs-checked.md) that lost their connections had read nothing for over 20 s, which is the manual's limit. To wait for ever would let any client pin the memory for responses. A connection that is owed a response can still be closed at 352 MiB. That takes a flood of tiny frames, and we did not try to reproduce it.
- **A full network.** In simulation, with 900 us a packet, a frontend's machine passes 1,100 messages a second, and yet all of its 600 queries are missed. No query is shed for the network. We made no attempt at a fix. `tests/test_open_deadlines.py` shows it.
- **The proxy of [1260](../1260-memory-is-reserved-before-it-is-promised.md).** Six more runs of its test passed, with over two processes waiting for each core. By the code, an HTTP connection is closed unanswered only if it outgrows its memory, is evicted as a stranger, or leaves a response unread. That test does none of these.

**Cost.** None, since nothing was changed.
