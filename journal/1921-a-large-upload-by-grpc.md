# 1921. A large upload by gRPC

**The problem.** In `benchmarks/uploads.py`, a small JPEG with 8 MiB of video behind it took 6 ms by HTTP and 39 by gRPC. We suspected our windows and copies. Nearly all of the gap is in the Python client.

These are medians of 40 in ms, in turns, on six cores with 0.2% stolen. The build had no link-time optimisation.

| | Time | The client's CPU | The frontend's CPU |
|---|--:|--:|--:|
| HTTP | 6.6 | 3.3 | 4.9 |
| gRPC | 35.3 | 31.3 | 8.8 |
| Only building and serialising that message, with nothing sent | 21.2 | 21.5 | |
| gRPC, with the message serialised beforehand | 14.3 | 10.6 | 8.1 |
| HTTP through the proxy | 9.7 | 3.6 | 5.1 |

## What was tried

[The patch](1921-larger-frames.patch) has both changes. Each row has three runs, with at most 0.2% stolen.

| By itself | gRPC | Serialised beforehand | The frontend's CPU for that |
|---|---|---|---|
| No change | 37.9, 36.5, 37.7 | 14.9, 15.2, 15.4 | 8.4, 8.7, 8.4 |
| Sizing the buffer by the message's prefix | 33.4, 41.1, 39.3 | 13.0, 14.7, 15.8 | 7.1, 7.6, 8.4 |
| Frames of 64 KiB in place of 16 | 36.9, 36.9, 39.9 | 13.2, 13.2, 14.3 | 6.2, 6.3, 6.6 |

We kept neither. The first is lost in the noise. The second saves 2 ms of CPU, but `h2` buffers a whole frame, so every connection could hold four times as much before it had shown a token.
