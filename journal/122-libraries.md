# Libraries in place of our own code, and two that lost

## The problem

Several things were written by hand that a well-kept library does, and nobody had measured a reason for it.

## Taken

| | library | what it changed |
|---|---|---|
| Latency histograms in `bench` and `sim` | `hdrhistogram` | 77 lines became 39, at the same precision. |
| Prometheus's text | `prometheus-client` | No shorter: the counts live in the core, so an adapter hands them over. Escaping and the format are no longer ours. |
| The demo's plot | `plotters` | About as long. The survey already used it. |
| A run's record | `zstd`, over `postcard` as before | 1.3% smaller and 7 to 9 times as fast to write. |

[Traces](051-watching-off-the-query-path.md) already went through `opentelemetry-otlp`. The nodes' own histograms stay
29 fixed buckets, because Prometheus can add up only buckets that are the same on every node.

The first plot from `plotters` had its curves at a quarter of their depth, and passed the test that counted them.
It was found by looking at the picture.

## Measured

The program is `benchmarks/libraries` at `c565498`, and its rows are [`122-libraries.jsonl`](data/122-libraries.jsonl).
It ran on five cores of a busy virtual machine.

**Records.** 12 s of `slice` on real processes, 7.3 MB before compression.

| seed | gzip | zstd 3 | zstd 9 |
|--:|--:|--:|--:|
| 1211 | 4.30 MB, 406 ms | **4.24 MB, 53 ms** | 4.20 MB, 282 ms |
| 1212 | 4.31 MB, 330 ms | **4.25 MB, 35 ms** | 4.20 MB, 214 ms |
| 1213 | 4.32 MB, 406 ms | **4.26 MB, 60 ms** | 4.22 MB, 274 ms |

We expected a much smaller file. But every query now has an input of its own, and so scores of its own, which do not compress.

**One HTTP client.** The S3 store and the traces need `reqwest`, so only `ureq` could go. It is what a server's lanes call their
backend with. Ten threads made a call every 10 ms each, in three runs with nothing random:

| | median call, 1 kB | median call, 150 kB | CPU a call, 150 kB |
|---|--:|--:|--:|
| **`ureq`** | 0.41, 0.33, 0.53 ms | 0.71, 0.61, 0.62 ms | 319, 275, 306 us |
| `reqwest`, blocking | 0.99, 0.75, 0.94 ms | 1.11, 1.21, 1.30 ms | 310, 276, 318 us |

We expected CPU to decide it, and that is the same. But `reqwest` passes every call through one more thread, which here cost
0.4 to 0.7 ms of each query's deadline. So we keep both. A quiet machine would probably show less.

**`axum`** for the metrics port and the live page. 120 connections were opened and left silent:

| | held after 1 s | after 35 s |
|---|--:|--:|
| `axum::serve` | 120 | 120 |
| **Ours, on `hyper`** | 64 | 0 |

Anyone who reached the metrics port could use up the descriptors that queries need. So our accept loop would have to stay, and it is
half of the 80 lines. The router alone would replace three `match`es, and needs handlers that can move between threads, which the demo's
cannot: its processes die with the thread that started them. That version was not built.
