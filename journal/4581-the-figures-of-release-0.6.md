# 4581. The figures of release 0.6

**The problem.** The benchmark pages mixed four releases, and a reader could not tell which figure described the program in hand. We measured the main ones again on a quiet Zen 3 with 32 virtual cores, and moved the old pages to [4580](4580-the-benchmark-pages-before-release-0.6.md). The pages have the results, and this entry has what they leave out.

## The five points, beside release 0.5
Both releases got the same load, from one mean of T over 20 s. These are the photos missed on seeds 1, 2 and 3.

| Point | `a6eaa934` | Release 0.5 |
|---|--:|--:|
| `tight` | 0, 0, 1 | 2, 0, 3 |
| `tight-busy` | 4, 2, 2 | 4, 2, 3 |
| `usual` | 0, 1, 15 | 0, 0, 0 |
| `peak` | 4, 4, 32 | 9, 1, 13 |
| `albums` | 9, 11, 22 | 18, 14, 1 |

The 15 and the 32 came while the host took 1.6% and 1.1% of the time, and no run of 0.5 lost over 0.04%. `albums` has no such excuse, and neither release meets its goal there.
We suspect [decoding in the lane](3800-files-to-lanes.md), but did not trace it. It took a frontend from 2.7 ms a photo to 0.8, and a server from 31.8 to 33.0. So the same rate keeps the same lanes 4% busier, and these points give the saved cores to nobody.

Part of the line for seed 3 of `tight` was lost, with its count of broken promises. Its row has nulls there.

### Three more seeds
We played the three points that fell short again, on another such machine ([rows](data/4581-lighter-load.jsonl)). T came out at 37.5 ms there, while jobs still took 32. So these runs had 18% fewer photos and a longer deadline, and do not overturn the first. The page keeps the harder series.

| Point | `7bfee317`, seeds 4 to 6 | Release 0.5 | All six seeds, missed % | Release 0.5 | Goal |
|---|--:|--:|--:|--:|--:|
| `usual` | 0, 1, 0 | 0, 0, 0 | 0.030 | 0 | 0.01 |
| `peak` | 1, 2, 0 | 0, 0, 0 | 0.068 | 0.036 | 0.1 |
| `albums` | 0, 0, 1 | 1, 2, 0 | 0.087 | 0.073 | 0.05 |

Here a server took 31.9 ms against 0.5's 32.0, which speaks against our suspicion.

## A rollout
`goals.py` meant the fleet to be 80% busy at 651 photos a second, and it was 94% busy, with 0.1% stolen. Of 3,384 misses, 2,265 were for want of room, 684 in servers' queues and 355 at the socket. It rebuilt 4.3%. The simulations of 4560 and 4561 were of a less busy fleet, and release 0.5 was not run.

## Capacity
The Lite2 bundle was made by release 0.5 on 1,000 other photos. On a Zen 5 a server took the same time for it as for one made today, within 3%. A bundle made from only 130 photos had a parity model that agreed 56%, which is under the floor. So the other models, for which the machine had no more photos, got none.

| Lite2, for each core | tailcut at 0.1% | Envoy at 0.5% |
|---|--:|--:|
| [The first search](4153-the-first-figures-for-capacity.md), at `b3a12e98` | 33.8 | 23.6 |
| This one, at `6f26911e` | 35.6 | 23.2 |

**The goals are missed:** 1.5 times the peer against twice, 1.3 against 1.5 for ResNet-50, and 63% of the bare rate against 80%. The 1.3 is between rates at which we missed 1 of 10,303 and Envoy 0.5%, and the search proved neither.

**The first search for ViT-B is void.** The host took 3.9% of the time from tailcut's one run and 14% from Envoy's. With a deadline of 770 ms, tailcut missed 1 of 3,276 at 1.8 to 2.5 photos a second for each core, and Envoy 52% to 93% at 1.0 to 1.4.
A second try, at `7bfee317` with a deadline of 1 s, gave tailcut 2.5, 2.9 and 3.25 a second for each core, and it missed 2.7% in all. Our time limit cut off Envoy's run, and the counts for each rate with it.
On plain AVX2 the peer's quickest accurate form was ONNX Runtime on our bundle, at 372 ms. OpenVINO's took 479 to 1,045.

## Heavy models
Sharing a job costs 1.3 to 1.4 times its CPU on one core. So servers that one core a job would keep half busy were 55% to 70% busy, and four in five misses were for want of room or in queues, except for the floats, where a third were for a slow model. Fewer photos would probably fit, and that was not tried.
The script's first measure of a model can be too high: 26 ms for Lite2, which then took 19. The page gives the 19, and the first measure for the others.

On a shared Zen 5, with three servers, DINOv2-small met the goal: 0.023% of 8,517, with a median of 23 ms. ResNet-50 in int8 is quicker there, yet missed 5.1% of 14,465 while 8% was stolen, and 272 of those misses were the client's own. ViT-B had missed 328 of 3,248 when we stopped it, so its answers were not checked. Each is one run at `7bfee317`.

## Beside the libraries
A first run of three turns gave 0.70, 0.92, 0.53 and 1.06 of OpenVINO's time for Lite2, ResNet-50, DINOv2 and ViT-B. Against ONNX Runtime the goals were 0.55, 0.75, 0.55 and 0.6, and on this Zen 5 only DINOv2 meets its own. The Emerald Rapids of [4580](4580-the-benchmark-pages-before-release-0.6.md#beside-the-best-libraries) met all four.

## What did not work
- `cost.py` stopped where `perf` is installed but may not record. It has no figure of this release.
- `photos.py --policy auto`, beside it on the same machine, had a frontend use 0.2 cores for 600 JPEGs a second of 500x375 or 640x480. Release 0.3 used 0.75 to 1.2, as it decoded them itself.
- **`overload.py 42000 90000` got 600 to 1,700 answers a second from one frontend, and then under 50.** Release 0.3 gave over 30,000. After each flood, a quarter to three fifths of 10,000 a second were still missed. No answer was late or wrong. It was one run at `7bfee317` on eight cores, beside three other scripts and with no run of 0.5, so we did not know whether the fault was in the script, the machine or the product. [Release 0.5 does the same.](bugs/4703-a-flooded-frontend-answers-little.md)
- In the same minutes `photo_overload.py` stopped at an `unavailable` refusal, and `hot_frontend.py` found no frontend to pin.
- There was no time for `backfill.py`, Ray Serve or Triton.
