# The edge: one thread for queries, and none of it for photos

*This entry's `benchmarks/edge.py` is in commit `bdabc1f`.*

**Problem.** A frontend has one thread, which must serve 25,000 queries a second and release
reconstructions within a margin of 2.5 ms. The same port takes 12-megapixel photos, compressed
bodies, and clients that stall. Whatever one request makes that thread do, all the others wait for.

All figures are from real processes: `benchmarks/edge.py`, a release build, the frontend and all its
threads on one core, policy `plain`, no injected delay, three runs of 3 s. Other cores were busy.
The load is h2load, which checks only HTTP statuses; in the photo runs, a side stream's answers are
compared with onnxruntime.

## What a query costs

The whole frontend's CPU per query at saturation, dispatch included. At low rates it will be more,
since fewer queries share each wake-up.

| | us per query | queries/s |
|---|--:|--:|
| HTTP, binary tensors | 14.6, 15.3, 16.3 | 61,000-68,000 |
| gRPC, raw | 25.0, 25.3, 25.9 | 39,000-40,000 |
| HTTP, JSON | 36.6, 36.7, 37.8 | 26,000-27,000 |

An earlier set gave up to 16.9, 28.9 and 44.9 us. On a heavily loaded machine, with no core of its
own, binary HTTP took 21-28 us. Plain hyper and serde are thus well inside the 40 us that 25,000
queries a second allow, so we wrote no parser of our own.

## Where photos are decoded

Two clients upload 12-megapixel JPEGs without pause, beside 1,000 small queries a second.

| Decoding | Small queries' p99 (ms) | p99.9 (ms) | Photos/s |
|---|--:|--:|--:|
| No photos | 1.8-3.1 | 5.0-12.6 | |
| On the runtime's thread | 188-194 | 188-199 | 10 |
| Two workers, equal priority | 9.1-10.1 | 9.9-17.4 | 8-9 |
| Two workers, nice 5 | 7.1-7.4 | 9.1-14.2 | 7 |
| **Two workers, nice 19** (six runs) | **1.6-3.3** | **4.9-12.5** | 5-8 |

We guessed that another thread was enough, and then that nice 5 was. On a shared core neither is:
only at nice 19 can the photos not be told from the noise. The price is that photos starve when
other processes keep the core busy. Large tensors have a pool of their own at nice 5, because they
are parsed against a deadline and must not queue behind a photo.

Photos have since gone back to nice 5 ([why](041-small-photos-first.md)).

To repeat the other rows, change `NICENESS`, or call the job at the top
of `Workers::run`. That last variant was never committed.

## Choices made by reasoning, not measured

- **Not tonic's server.** It decompresses and parses on the runtime's thread, outside any memory
  bound. gRPC requests go through the same body reader as HTTP's, and tonic writes the responses.
- **Not hyper's head timeout.** It also closes idle keep-alive connections, and a request sent at
  that moment is broken. A slow watchdog tells the two apart, and sends a stalled client a 408.
- **Memory is charged as bytes arrive**, not by `Content-Length`, which costs an attacker nothing.
  Large bodies cannot use the last quarter, so they cannot shut out ordinary queries.
- **A closing connection is drained.** Otherwise a client that is still sending a huge body gets a
  reset in place of its 413.
- **Finite is not enough.** A float of 1e30 gives a wild output, which the decoder would subtract
  from a neighbour's. Values beyond about eight times the pixel range are refused.
