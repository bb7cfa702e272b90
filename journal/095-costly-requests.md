# One client's costly requests spent another's deadline

*This entry's `benchmarks/neighbours.py` is in commit `bdabc1f`.*

*[Entry 166](166-one-deadline-for-a-photo.md) gives each tenant plain queues, so that tenants no longer take turns.*

**Problem.** An outside audit looped a 16 kB gzip bomb on two connections. Of another tenant's 150 five-row,
1,000-class answers, 138 came as HTTP 200 after their 60 ms, and requests with a 5 s `timeout` were refused at 61 ms.

There were three causes. Two threads served everyone in order of arrival, for decompressing, parsing and writing
alike. Nothing looked at the deadline again once a job had started. And a body's `timeout` is inside that body, so a
request waiting to be parsed was given the default deadline, counted from the wrong moment.

## What we weighed

A job cannot be stopped once it has started, so a fairer queue is not enough: two bombs hold both threads.

| | |
|---|---|
| Keep one thread back from any single tenant | Two tenants defeat it, and without `--tokens` everyone is one tenant. |
| Cut long jobs into slices, and take turns | A decompressor can be sliced. The JSON parser and the JPEG decoder cannot. |
| **Queues and threads for each tenant, and long jobs at a low priority** | Kept. The kernel already slices threads fairly. Threads start on demand, so one tenant costs what it did. |

Only the last was built. Three more rules came with it:

- **A compressed body gets one try as small work,** up to 1 MiB, and otherwise starts again as large work. This is what
  protects clients of the same tenant, since a bomb's own size says nothing. Decompressing and parsing are now two jobs.
- **The edge glances at the `timeout` before it parses:** the first and last 4 KiB of JSON, or the first KiB of a gRPC
  message. That only sets how long the request may wait, so a body that misleads it harms only itself.
- **Once the oldest job in a queue has used half its time, the newest goes first.** Otherwise every job in a backlog starts too late.

The wait for a worker ends 2 ms before the deadline, whether the job has started or not, and an answer written
after the deadline is refused.

## Measured

`PYTHONPATH=harness .venv/bin/python benchmarks/neighbours.py`, on a 32-core AMD EPYC virtual machine that ran nothing else.
The frontend has two cores and the model takes 32 ms. Each run sends 150 requests, and the builds alternate. "Before" is `ad8deef`,
whose edge is that of `bc3ff6e`.

| Bombs | | late 200s | refused | p50, ms | slowest, ms |
|---|---|--:|--:|--:|--:|
| Another tenant's, 2 connections | before | 0, 2, 2 | 0, 0, 0 | 40.7, 39.3, 40.3 | 52, 61, 77 |
| | after | 0, 0, 0 | 0, 0, 0 | 34.7, 34.6, 34.1 | 47, 47, 45 |
| Another tenant's, 16 connections | before | 53, 66, 90 | 97, 84, 60 | 94.2, 94.3, 94.1 | 100, 101, 101 |
| | after | 0, 0, 0 | 0, 0, 0 | 34.2, 36.0, 34.6 | 43, 46, 43 |
| The same tenant's, 16 connections; queries compressed, with a 5 s `timeout` | before | 0, 0, 0 | 129, 124, 131 | 62.4, 62.3, 62.1 | 159, 158, 162 |
| | after | 0, 0, 0 | 0, 0, 0 | 34.2, 34.9, 34.9 | 42, 43, 43 |

This processor gets through a bomb in a few milliseconds, so it took 16 connections to see what the audit saw with two.

## What we got wrong, and what is left

Refusing a late request before parsing it lost its rows from `tailcut_queries_total`, which a test of the metrics caught.
A small one that is late on arrival is now parsed all the same. One that runs out of time while it waits for a worker shows
only in `tailcut_request_errors_total`.

A compressed body hides its `timeout` until it has been decompressed, so behind its own tenant's large bodies it can be
refused late. With more than 32 tenants decoding at once, they take turns. Tenants still share the frontend's cores.
