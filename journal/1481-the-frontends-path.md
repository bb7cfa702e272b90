# 1481. The frontend's path

**The problem.** A frontend spent twice the first version's CPU on a query, made 60 system calls for a photo, and woke 450 times a second while idle. One photo in a hundred took about 20 ms to reach a server.

Every figure is from six cores of a busy virtual machine, in turns. Builds have no link-time optimisation unless a row says so.

## Where the time goes

On `slice`, 44% of a frontend's samples were in the kernel: sending about 18%, and sleeping and waking 13%. The rest was flat. The core had 7%, the allocator 4%, copying 3%, and nothing else over 2.5%.
A query wakes the thread about twice, with cold caches. So the goal of 0.75 times the first version's CPU, where we were at 2.0, is about what the kernel alone takes. Only fewer messages or more queries for each wake-up can reach it.

## What was changed

| Change | By itself |
|---|---|
| **HTTP/1 on `httparse`.** Hyper's server was built anew for each request, and a second parser looked at requests before it. Now one parser does both, a body that has come is read into one buffer of its own size, and `TCP_INQ` says what is left | With the next row, a photo's system calls fell from 65 to 35, and CPU on `slice` from 359 and 401 to 337 and 357 us. Reads and `ioctl`s went from 9.6 to 2 |
| **The ticker runs every 2 ms only while a connection needs it:** gRPC, a Unix socket, a new connection, or one that has pipelined. Otherwise it is 40 ms, and 125 when idle | 19 wake-ups a second with an idle HTTP connection. With a gRPC one it is as before |
| **`dispatch` takes a break only before more work,** and not between an output and its response. The scheduler's counts are read from a file that stays open, and the cores are counted only for a new thread | 35 system calls to 24. About 5 of those are the polling of a store in a folder |
| **Small photos get all cores but one,** up to 8, and the warmest thread first. At 310 a second, two threads were half busy, and that queue was most of the tail | With all the rows above, p99 went from 14.7, 18.1 and 18.5 ms to 7.1, 7.3 and 7.7, and p99.9 from 28, 29 and 30 to 9.2, 9.1 and 9.6 |
| **Those threads keep their priority** while a core is left to serve | Beside five spinning processes, p99 went from 53, 46 and 60 ms to 30, 28 and 30 |

A photo's time is from its first byte to its response, at the client. `bench --photos --policy plain` sent ImageNet's JPEGs to one frontend, for a 260x260 model that takes 0.15 ms. We did not time the way in and the way out apart.

## All together

These builds have link-time optimisation, and the later one has other changes of the same day too: fewer heartbeats, and a quicker decoder.

| | Before | After |
|---|--:|--:|
| CPU for a query on `slice`, against `7f21f53`, us | 275, 262 | 229, 192 |
| TCP segments a query there, with the start and the warm-up | 9.2, 9.3 | 7.8, 7.9 |
| CPU for a photo, us | 2421, 2497, 2546 | 1743, 1799, 1751 |
| A photo's median, ms | 3.4, 3.3, 3.9 | 2.6, 2.5, 2.4 |
| Its p99.9, ms | 22.4, 14.3, 26.2 | 16.5, 8.9, 7.7 |

## What did not help, or was not built

- **Asking the kernel to delay acknowledgements again** after a link's pause (`TCP_QUICKACK` off). A frontend's bare acknowledgements went from 0.91 to 0.89 a query. Linux seems to send one for every second short segment, whatever it is told. Frames for one link already share a write.
- **Shorter time slices for the serving thread** (`sched_setattr`). Beside spinning processes, a health check's p99.9 fell from 1-3 ms to 0.08. With photos or gzipped requests we could see no gain.
- **One connection of hyper's for all requests.** It keeps its buffers while idle, and reads on into the next request, whose time of arrival we must know.
- **No ticker at all,** by asking the scheduler how long the thread had waited. That misses a virtual core which is slow to wake, and would let a late answer out.
- **Calling the core directly, one epoll, and rows as `Bytes`.** The channels are under 1% of the samples, and the second thread needs them. The inner epoll is what reads every link after a pause. Copying a row is about 1% of a photo's CPU.
- **A crate for HPACK.** Only `h2` has a connection's table, so one could replace just the 40 lines that read a first call's `grpc-timeout`.

The transport did not shrink. It now reads chunks and heads itself, which cost more lines than the second parser had.
