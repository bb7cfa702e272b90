# 1880. A manual of tasks

**The problem.** After [1580](1580-a-shorter-manual.md), `docs/` still had 22,800 words by `wc -w`, and the goal was 18,000. That cut had shortened the sentences and kept the rules, so pages used words such as *cover*, *seat*, *gray*, *probation*, *order* and *epoch* before a reader could know them.

| Option | Result |
|---|---|
| Shorten the sentences again | Not tried. It is what made the pages hard to read. |
| Move the reference out of `docs/` | Not tried. It meets the figure and helps nobody. |
| Give each page one task, and say each thing once | About 18,000 words. We chose this. |

**What moved.** A server's checks joined `trust.md`, and split runs joined `benchmarking.md`. Rollouts got a page of their own. `eval` went to the page on training, and bare models to the page on serving a model.

**What went.** The old pages are in commit `10171c36`.

- Tables that repeated `--help`, the protocol's own list of calls, and the lesser metrics, which `/metrics` describes itself.
- Tables from before release 0.2, which are in [66](066-the-survey.md), [100](100-receipts.md) and [102](102-the-proxy-and-envoy.md). Their conclusions stay in the manual.
- Thresholds inside a mechanism that no user acts on, such as the 100 runs of a recheck or the 256 idle links for collecting outputs.

**What stayed** is the manifest and the codes to the bit, about 1,500 words. The audit computes reconstructions from that text alone.

## Figures that left the manual

Median ms from request to answer, from `benchmarks/uploads.py` on four busy cores of an AMD EPYC. Each cell has a photo of 500x375, and then one of 12 megapixels.

| | HTTP | gRPC | Proxy | Python |
|---|--:|--:|--:|--:|
| JPEG | 3.0, 24 | 4.0, 24 | 3.5, 25 | 4.0, 27 |
| For three models | 4.0, 25 | | 4.5, 25 | 5.1, 29 |
| With 8 MB of video | 7.2, 28 | 43, 35 | 12, 33 | 13, 36 |
| Progressive JPEG | 4.5, 114 | 5.4, 112 | 4.9, 145 | 5.4, 144 |
| WebP | 9.2, 421 | 10, 423 | 9.7, 421 | 10, 422 |
| HEIC | 33, 728 | 35, 727 | 33, 718 | 35, 712 |
| AVIF | 24, 366 | 25, 373 | 25, 368 | 25, 360 |
| A PIL image in memory | | | | 3.0, 86 |

Most of gRPC's 43 ms is the Python client's own CPU. A frontend's CPU for a JPEG is 0.64 to 0.71 of release 0.3.0's for a small one, or 0.72 to 0.84 with a bicubic recipe, and 0.38 to 0.44 for 12 megapixels (three rounds of `benchmarks/decoding.py`).

More rows of `tailcut eval`, by the method in `docs/training.md`. The second is from release 0.2. On Fashion-MNIST agreement was 94.6-94.9, and on CIFAR-10 89.6. On a Xeon, `--parity-cost 1.5` brought Lite0 to 88.1.

| Model | Its top-1 | Agreement | Top-1 lost | Time | Agreement alone | Time alone |
|---|--:|--:|--:|--:|--:|--:|
| MobileNetV2 on a Xeon | 72.4 | 78.6-81.1 | 4.4-5.1 | 0.99-1.14 | 93.8-95.1 | 0.53-0.54 |
| Lite0 on off-centre photos | 68.3 | 82.2 | 2.5 | 1.24 | 95.1 | 0.54 |

In one run of `benchmarks/large_fleet.py`, 10,000 members with 50 models shared 32 cores with three members of etcd, whose data was in memory. `status` took up to 1.5 s, or 2.3 s with `--json`, and every frontend followed a rollback in 3.6 s.
A rollout took 26 s, or 58 s while a tenth of the nodes and etcd's leader were replaced. The fleet was back 26 s after all of etcd restarted. Idle, it cost etcd 0.75 MB/s, and a frontend 0.2% of a core. In another run, a rollout took 59 MB of etcd's quota.
