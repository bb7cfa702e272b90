# 7400. One photo for each process

**The problem.** [3924](3924-libwebp-in-a-process-that-is-kept.md) kept libwebp's process for a tenant's next WebPs. A file that took it over could see or spoil those. One tenant is often a whole app, so they are other people's photos.

| Design | Verdict |
|---|---|
| A warm parent that forks for each photo | Each child needs new pipes, passed over a socket, and the frontend must watch and count grandchildren. It would save about half of the cost below. Not built. |
| The Rust decoder for every WebP | It takes three times as long, so a process pays from about 512 × 512 pixels on. That stays the limit. |
| **A new process for each photo,** as HEICs have | Chosen. It deletes the keeping. |

**Starting one.** We blamed the executable's size, but most of the 8.4 ms went on building the parser for every subcommand. The decoder's command now skips that, and starts in 3.4 ms. HEICs and AVIFs gain those 5 ms too.

**The cost,** for 120 real photos through a frontend to EfficientNet-Lite2, in three alternating runs on a busy machine:

| WebP | CPU before, ms | Now | Median response before, ms | Now |
|---|---|---|---|---|
| 640 × 480 | 6.1, 5.8, 6.1 | 12.4, 11.2, 11.2 | 19, 19, 22 | 29, 24, 26 |
| 1,600 × 1,200 | 18.0, 15.7, 17.5 | 25.8, 24.1, 21.8 | 38, 32, 30 | 42, 39, 41 |

With the parser, the CPU was 14 to 16 ms and 26 to 31.
