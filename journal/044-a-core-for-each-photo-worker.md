# A cheaper encoder, and a core for each photo worker

**Problem.** At 600 JPEGs a second on two cores, a frontend should add at most 5 ms at p99. It did not.
All figures are from an Intel Xeon virtual machine that had other work, and runs alternate.

## The benchmark flattered us
It used the `tile` encoder, not the learned one that users get. Its model also answers before a group
fills, so `coded` encoded 20 groups a second and not 150. It now uses the learned encoder, under `parm`,
which encodes every group. One scenario has a model that takes floats.

We had blamed the Python client, wrongly. Timed from the first byte sent to the kernel's stamp on the
answer, p99 is mostly only 0.2 to 0.6 ms lower. Uploads that are read and turned away take 0.1 to 0.3 ms
at p99, and the server 0.2 to 0.4 on average. The rest is the frontend's.

## What worked
- **Vectors chosen at run time**, with `fearless_simd`. The filter does two weights an instruction, and
  gives the same pixels. A group of 3x224x224 takes 0.29 ms instead of 0.91, and of floats 0.46 instead
  of 1.48. That is short enough to stay on the runtime's thread.
- **A core for each worker**, when the process has exactly as many. With half of two cores idle, p99
  was far above what queueing explains. We infer that Linux was putting both workers on one core.
- **A queue that the workers take from.** Before, the runtime's thread handed over each job.
- **A `malloc` that keeps its memory.** Page faults with floats fell from 57,000 a second to 150.

Each row adds to the one above it. These are p99s at the socket, in ms:

| | 640x480 | 500x375 |
|---|--:|--:|
| Vectors | 22.0, 8.0, 12.4 | 7.1, 8.6, 5.0 |
| The workers' own queue | 11.6, 11.9, 19.8 | |
| `malloc` | 15.2, 13.1, 54.5 | |
| A time slice of 0.1 ms for the runtime's thread (not kept) | 20.0, 24.9, 29.5 | |
| A core each | 9.9, 10.0, 9.6 | 5.1, 4.6, 4.1 |

So the queue is no gain alone. With a core each and nothing else, 500x375 took 4.6, 6.2 and 5.0 with it,
and 5.2, 6.2 and 7.8 without. The short slice made the former 6.5, 5.1 and 5.8.

## What did not
Workers at the runtime's own priority: 13.4, 26.1 and 26.4 ms, against the `malloc` row. For one
640x480 photo, which takes 1.4 ms in all:

| | ms | |
|---|--:|---|
| Decoding through `image` | 1.09 | kept |
| zune-jpeg directly, into a reused buffer | 1.01 | not worth a second path for JPEGs |
| libjpeg-turbo-rs | 1.24 | |
| Resizing RGB, or RGBx | 0.23, 0.23 | |
| The same with the resizer and its buffers reused | 0.22, 0.22 | |

## Before (`d65d895`) and after
`PYTHONPATH=harness .venv/bin/python benchmarks/photos.py`. These are p99s in ms. Only the flood's
camera photos were ever refused.

| | round trip, before | after | at the socket, before | after |
|---|--:|--:|--:|--:|
| 256x256 | 5.5, 4.5, 4.7 | 2.8, 2.8, 2.6 | 5.2, 4.3, 4.6 | 2.5, 2.6, 2.4 |
| 500x375 | 17.9, 14.5, 10.2 | 6.7, 5.0, 4.3 | 17.7, 13.7, 10.0 | 6.1, 4.8, 4.1 |
| 640x480 | 36.1, 27.9, 18.5 | 8.2, 8.6, 11.1 | 31.4, 26.1, 18.2 | 7.9, 8.2, 9.7 |
| 500x375, floats | 147, 86, 42 | 8.5, 11.4, 9.6 | 147, 86, 41 | 8.2, 10.2, 9.0 |
| 500x375 in a flood | 228, 578, 707 | 7.9, 8.0, 8.6 | 227, 578, 706 | 7.7, 7.8, 8.3 |
| 1920x1080, 60 a second | 22.8, 26.2, 22.6 | 27.1, 21.1, 23.6 | 22.6, 26.0, 22.4 | 26.9, 20.8, 23.4 |

**Still missed.** 500x375 meets the 5 ms in two runs of three, and 640x480 and floats in none. A 640x480
photo costs the frontend about 1.85 ms of CPU, most of it in the decoder and the resizer. Even a perfect
queue for two cores has a p99 of 5.3 ms at that cost. Float rows are 600 kB, which the runtime's thread
copies, checksums and sends. Sending pixels and normalising on the server should cure that; we did not try.
