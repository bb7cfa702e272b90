# What a query and a photo cost in release 0.1

[benchmarks/cost.md](../benchmarks/cost.md) has the present figures and the commands. Those were measured at `f3aeb78`, and those of photos at `464513a`.

The machine was a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host: trust only large differences. Rows in pairs
ran alternately, and every run is listed, in order. "Now" is `f65ff14`; later commits changed only draining and a photo's deadline.
"Baseline" is `f8a2ef6`, where `coded` was called `auto`.

## At saturation

Binary tensors over HTTP, no injected delay, the demo bundle, each node pinned to a core of its own.
Every exact answer matched Python's onnxruntime within 1e-4. Reconstructions (at most 7 in a run,
except at the baseline) were checked only for their form. CPU is for each query, parity included.

**Five frontends saturate five servers.**

| | queries/s | server, us | outside the model, us | refused |
|---|--:|--:|--:|--:|
| Before batching (`fc00892`) | 63,985, 56,049, 56,513 | 78, 89, 88 | 30.9, 35.0, 33.2 | 33, 99, 148 |
| With batching (`6c959eb`) | 121,451, 104,464, 90,260 | 41, 48, 55 | 9.1, 11.2, 12.8 | 0, 14, 0 |
| Baseline | 44,173, 46,129, 43,506 | 108, 101, 111 | 41.4, 39.4, 41.9 | 22, 21, 9 |
| `d31a3af` | 98,426, 91,786, 104,408 | 51, 54, 48 | 12.3, 13.3, 10.9 | 27, 0, 0 |
| `bb57ba8` | 123,261, 115,363, 124,243, 114,506 | 41, 43, 40, 44 | 9.1, 9.8, 8.9, 10.2 | 0, 0, 0, 22 |
| **Now** | 108,375, 114,006, 127,516, 120,948 | 46, 44, 39, 41 | 11.0, 9.9, 8.9, 9.5 | 5, 0, 7, 10 |

**One frontend on one core, with ten servers.**

| | queries/s | frontend, us | server outside the model, us |
|---|--:|--:|--:|
| Before batching | 26,898, 28,097, 29,088 | 37.3, 35.7, 34.5 | 39.5, 37.3, 39.5 |
| With batching | 30,958, 29,760, 31,413 | 32.4, 33.7, 31.9 | 19.0, 19.3, 19.5 |
| Baseline | 33,910, 23,534, 18,773 | 29.6, 42.5, 53.2 | 33.8, 42.8, 38.1 |
| `d31a3af` | 29,028, 25,162, 29,237 | 34.6, 39.9, 34.3 | 19.8, 20.1, 20.5 |
| `bb57ba8` | 31,348, 27,038, 29,474, 30,432 | 32.0, 37.1, 34.1, 33.0 | 17.7, 20.3, 18.5, 19.2 |
| **Now** | 33,119, 31,312, 31,108, 32,852 | 30.3, 32.1, 32.3, 30.6 | 18.2, 18.5, 20.1, 19.2 |

The frontend's figures lie within the baseline's range, so we claim no gain there. It now
also has metrics, stall detection and a dearer parity model, which the baseline lacks.

## At a fixed rate

These are runs of `tailcut bench`, whose checker also replays reconstructions. None had a violation. Each round ran `bb57ba8` twice,
and the present code once as it is and once with [`--gather-us`](048-fewer-wake-ups.md).

**Kestrel's rate:** 600 queries/s a frontend, a 32 ms model, `auto`, 38 processes on 8 cores. Heartbeats
and the control plane's traffic are included.

| | frontend, us | server, us | outside the model, us | p50, ms |
|---|--:|--:|--:|--:|
| `bb57ba8` | 177, 193, 207, 214, 228, 215, 204, 199 | 262, 294, 333, 360, 376, 361, 326, 307 | 165, 183, 203, 218, 226, 216, 199, 184 | 32.7 |
| **Now** | 211, 209, 224, 238 | 329, 325, 360, 380 | 192, 198, 215, 228 | 32.8 |
| ... gathering for 1,000 us | 182, 176, 188, 181 | 335, 314, 344, 327 | 188, 174, 192, 179 | 33.7 |

That is 13% of a core for a frontend and 6% for a server. Each event wakes a sleeping process with
cold caches, which is why a query costs about seven times what it does at saturation
([journal 42](042-where-a-query-spends-its-time.md)). Gathering takes a sixth off the frontend's cost.

**Idle**, a frontend used 0.13, 0.19, 0.14 and 0.14% of a core, and a server 0.14, 0.16, 0.15 and 0.15%.

**25,000 queries/s, open loop**, with one frontend and five servers:

| | missed | frontend, us | server outside the model, us | frontend, MB |
|---|--:|--:|--:|--:|
| `bb57ba8` | 0 in seven runs, and **0.61%** | 40 | 27 to 47 | 41 to 69 |
| **Now** | 0, 0, 0, 0 | 40, 40, 40, 40 | 44, 46, 35, 28 | 47, 42, 42, 55 |
| ... gathering for 500 us | 0, 0, **2.7%**, 0 | 35, 37, 37, 36 | 27, 29, 26, 28 | 44, **168**, 43, 50 |

At this rate the frontend's core is full on this machine, and the load generator has a single thread
for each frontend. After a hiccup the clients open a connection for every waiting query, which slows both
ends and costs the frontend 18 kB for each. Earlier commits had such runs too: one missed 13%, and six ran the generator
out of files. So a frontend can serve 25,000 queries/s, but plan on fewer.

## Photos

A frontend on two cores, a 224x224 colour model that costs next to nothing, the learned encoder on every group, and Poisson arrivals of
synthetic JPEGs (quality 85, about 2 bits a pixel). Latency is in ms, from the first byte sent until the kernel has the answer. That includes
the model server's 0.3 ms. The whole round trip in Python was 0.2 to 0.6 ms longer at p99, and up to 2.6 ms at 640x480. Every answer's
probabilities were within 0.005 of Pillow's and NumPy's, and nothing was refused. "Before" is `d65d895`, and [journal 44](044-a-core-for-each-photo-worker.md) says what changed.

| Photo | a second | cores used | p50 | **p99** | p99 before |
|---|--:|--:|--:|--:|--:|
| 256x256, 15 kB | 600 | 0.5 to 0.7 | 1.6, 1.5, 1.9 | **3.0, 2.9, 3.7** | 7.6, 5.6, 6.3 |
| 500x375, 42 kB | 600 | 0.9 to 1.0 | 2.3, 2.2, 2.6 | **5.2, 4.6, 6.9** | 13.9, 14.7, 19.2 |
| 640x480, 68 kB | 600 | 1.2 to 1.3 | 3.0, 3.0, 3.5 | **12.8, 10.7, 18.5** | 36.1, 48.9, 29.5 |
| 1920x1080, 456 kB | 60 | 0.6 to 0.7 | 12, 10, 13 | 25, 22, 30 | 27, 24, 25 |
| 4032x3024, 2.7 MB | 8 | 0.5 to 0.7 | 90, 71, 76 | 161, 137, 240 | 236, 150, 154 |

Decoding is most of what is left, and two cores that are 60% busy make photos queue. Camera photos need about 45 cores for 600 a second, and no
decoder changes that much ([journal 41](041-small-photos-first.md)): shrink them on the phone.

Two more scenarios ran on a Xeon that had other work, alternately too:

| 600 photos/s of 500x375 | **p99** | p99 before |
|---|--:|--:|
| Alone | 6.1, 4.8, 4.1 | 17.7, 13.7, 10.0 |
| For a model that takes floats | 8.2, 10.2, 9.0 | 147, 86, 41 |
| Beside a flood of 60 camera photos/s, most of which are refused | 7.7, 7.8, 8.3 | 227, 578, 706 |

In such a flood an earlier frontend grew to 340 to 410 MB, which `--max-buffered-mb` and `--decode-threads` bound. At the baseline a third of the
small photos were refused, and the rest took three seconds.
