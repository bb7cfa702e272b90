# 4204. Phones' uploads beside their goals

All figures are from four cores of an Emerald Rapids with no other work, in a machine that was otherwise full. The libraries were libde265 1.0.11, libheif 1.15 and conda-forge's dav1d. The files were enlarged photos with phones' bit rates, and none came from a phone.

## Time beside release 0.5

This is `benchmarks/phone_uploads.py`, for a new version, in three rounds. The benchmark used to let smaller JPEGs go to lanes, where their CPU was not counted.

| | 0.5, ms | Now, ms | Each round | Goal | |
|---|--:|--:|---|--:|---|
| 1,600 px baseline JPEG, CPU | 8.3 | 5.5 | 0.67, 0.65, 0.68 | 0.85 | Met |
| 1,600 px progressive JPEG, CPU | 46 | 13 | 0.29, 0.28, 0.28 | 0.5 | Met |
| 1,600 px WebP, CPU | 77 | 29 | 0.38, 0.38, 0.42 | 0.35 | **Missed** |
| 12 MP HEIC, CPU | 1,697 | 582 | 0.33, 0.34, 0.32 | 0.2 | **Missed** |
| 12 MP HEIC, wall | 607 | 201 | | 100 ms | **Missed** |
| 12 MP AVIF, CPU | 822 | 220 | 0.23, 0.27, 0.27 | 0.3 | Met, with dav1d |
| 12 MP JPEG, wall | 58 | 25 | 0.56, 0.42, 0.43 | 0.55 | Met in two rounds |
| The same with restart markers | 59 | 19 | 0.37, 0.28, 0.32 | 0.35 | Met in two rounds |
| The mix, CPU, from the rows above | 104 | 39 | 0.37 | 0.27 | **Missed** |

In bands, a camera's JPEG takes 0.71 to 1.1 of 0.5's CPU. We did not time release 0.4, than which 0.5 was 10 ms slower.

- **WebP.** libwebp is about 88% of the decoder's process, and its arithmetic decoding alone 61%. Its own cropping would stop before the file's end, where damage shows. [3924](3924-libwebp-in-a-process-that-is-kept.md) has the designs.
- **HEIC.** The crop's 36 tiles take libde265 nearly all of that CPU, so four cores cannot beat about 135 ms. [FFmpeg](4202-ffmpeg-for-heics.md) would meet the goal for CPU, and lets more damage through. [3540](3540-a-heic-is-read-twice.md) and [3925](3925-a-heics-tile-is-read-once.md) have the other designs.
- **The mix.** HEICs are 29 of its 39 ms. With FFmpeg it would be about 0.24.

## The other goals

| Goal | Result |
|---|---|
| Decode once, and only what is kept, with no more damage answered | Met for new versions: 3540, [3922](3922-a-photo-is-resized-as-it-is-decoded.md), 3925 and [4201](4201-a-small-jpeg-in-a-lane.md). A stored version's HEIC is read twice. |
| The best library for each format, in warm processes with limits | libwebp, dav1d and libde265. Only WebP's process is warm, since libde265 has read memory that nobody set. A small HEIC takes 49 ms. |
| No photo is refused for decoding beside idle cores | Nearly. At 250 app-sized JPEGs a second, with half of the cores idle, none of 1,473 was refused, 0.5% in albums of two, and 9% to 14% in albums of five. While a refused album waited, 9% to 12% of the cores were idle, which is part of the one that is kept for the serving thread. `--decode-threads 4` made that 4% to 5%. By our count, the default memory lets only eight progressive JPEGs be decoded at once, which a larger machine would notice. |
| Proxies weigh decoding | Built in [3923](3923-photos-use-every-core.md), and not measured here. |
| Large photos use idle cores, and give them up | Bands and tiles do, as above and in [4203](4203-originals-take-idle-cores.md). |
| Whether costly files should go to a pool | Yes, by a model: albums need two to six times fewer cores (4203). Not built. |
| The mix holds its deadlines | **Missed.** See below. |
| Originals never make small photos miss | **Missed** for WebPs, and nearly met for JPEGs (4203). |
| `bench` has a deadline and a result for each kind | `traffic.streams`, which these runs used. |
| An album is one request | Over HTTP ([3920](3920-an-album-is-one-request.md)). gRPC's message has one status, so there an album is a stream, in which each photo has its own result. |
| Tell apps what to send | In HTTP's metadata ([3921](3921-what-an-app-should-send.md)), and now in the configuration's `parameters`. The gRPC clients of Triton and KServe have no field for it in the metadata. |
| Decoding counts as demand | With 2 HEICs a second `status` gave 46% busy and "Nothing needs doing". With 12 it gave 98%, and "Add frontends, not servers". |
| Each kind through each way in | In [benchmarks/cost.md](4580-the-benchmark-pages-before-release-0.6.md#each-kind-of-upload). The ways differ by under 10 ms for a camera's JPEG, but by up to 40 for the 8 MB of a motion photo. |
| A file past a limit is refused quickly | Its tests pass, and we did not time it again. |

## The mix's deadlines

This is `workloads/goals/phone-mix.toml` with one frontend and three servers on the four cores, at 40 uploads a second for 40 s. The cores were about 40% busy, and servers stalled 1% of the time. No answer broke a promise. The goal is 0.1% for each kind.

| Missed | Baseline | Progressive | WebP | Camera's JPEG | HEIC |
|---|--:|--:|--:|--:|--:|
| Single photos, before 4203 | 0.4% | 3.8% | 30% | 5% | 49% |
| Single photos | 0 of 1,122 | 0.8% | 26% | 0 of 79 | 36% |
| Albums of two, before 4203 | 0.5% | 5.3% | 40% | 14% | 66% |
| Albums of two | 0.5% | 6.6% | 40% | 9% | 67% |

Four cores cannot meet it. One HEIC fills them for half of its deadline, so the second of an album is late. A WebP and the model take 33 to 48 ms at the median with no originals beside them, and a large WebP over 60. The model in 4203 needs 42 cores for 200 uploads a second in albums of two, or 11 in a pool. We did not run the workload at its own size.
