# A peer worth beating

**Problem.** Envoy's workers ran ONNX Runtime, Pillow and NumPy. OpenVINO is quicker on the same file, so a ratio against them flattered tailcut. They also ran only on loopback, and met no kills.

All figures are CPU ms for a photo of about 500x375, on shared cores of an AMD EPYC with AVX-512 VNNI and bf16, while the machine was overloaded. Trust only the ratios. **None is a headline.**

## The library

The quickest form depends on the model and the processor, so `peers/tune.py` tries them all once, and the workers read its choice. Timing in each worker was rejected: 30 workers that start together would time each other, and could choose differently.

EfficientNet-Lite2, quantised by NNCF on 50 photos and checked on 200 others:

| Form | ms | Labels kept |
|---|--:|--:|
| ONNX Runtime, our int8 file | 12.6 | 97.5% |
| OpenVINO, our int8 file | 11.7 | 97.0% |
| **The same, with bf16 for its float layers** | **10.8** | 97.0% |
| OpenVINO, floats | 26.8 | 100% |
| OpenVINO, bf16 | 14.3 | 98.0% |
| NNCF's `performance` int8; with bf16 | 14.8; 11.9 | 95.5%; 94.5% |
| NNCF's `mixed` int8; with bf16 | 16.0; 12.7 | 95.0%; 93.5% |

We had guessed that OpenVINO's own quantiser would win. It lost to our file in both columns. For DINOv2-small it did win: its smoothed int8 with bf16 took 56 ms and kept a cosine of 0.993 on 40 photos, where our file took 89 on ONNX Runtime and kept 0.973.

A form is as accurate as the bundle unless it is worse by two standard errors, photo by photo. That errs towards the peer. On 200 photos it let a loss of three points pass, so the default is 2,000.

## The rest of a worker

Pillow's decoder is libjpeg-turbo already. Of 4.1 ms to prepare a photo, it took 2.1, resizing 1.3, and NumPy and copies 0.7.

- Resizing a whole photo took 1.42 ms in Pillow and 0.46 in `cykooz-resizer`, which has the same filters in vector instructions. OpenCV's linear filter does not antialias, so it would not follow the recipe.
- On 60 photos and five recipes, the two resizers differ by 0.1 to 0.2 grey levels on average. The worst pixel is off by 1 for bilinear, 8 for bicubic and 21 for Lanczos.
- The mean, the deviation and the layout are now steps of OpenVINO's graph, which takes bytes.

[This script](3400-worker-overhead.py) has a worker take turns with its bare parts on one core. Each row is the median of 15 turns.

| Bare library | Bare decoder | Pillow and NumPy | Old worker | New worker | New over bare |
|--:|--:|--:|--:|--:|--:|
| 12.4 | 3.5 | 4.3 | 19.4 | 17.0 | 1.07 |
| 10.5 | 3.1 | 4.1 | 18.5 | 15.5 | 1.08 |
| 12.0 | 3.4 | 4.3 | 18.5 | 16.2 | 1.05 |

We did not split the last 5% to 8% between HTTP, the hand-over to a lane, and the caches that decoding empties. The thread for a lane has to stay, since a worker that is busy must still answer health checks.

## The network

Each node starts with its machine's prefix, and Envoy reads its servers from a file that is replaced when one moves. With a static list it would never find a replacement.

- With mutual TLS and a round trip of 2 ms, all three servers vanished and were replaced a second later. Answers came back within six seconds, most of it Python starting on busy cores. A frontend was then killed and restarted.
- Another run had 1% loss, a black hole, a capped link, a quota and a killed server, with hedging.

The checker found no violation in either. One Envoy for all the load cannot be on several machines, so `capacity.py` gives a peer one frontend.

## Not done

- `model_cost.py` was tried on small samples of three models. ViT-B was exported, but not quantised or timed.
- Envoy knows nothing of zones, and its health checks' 10 ms were not tuned again for these workers.
- The workers are still Python. OpenVINO's own model server was not tried.
- `model_cost.py` runs ONNX Runtime on the bundle's own int8 file. If a later quantiser writes a graph that the runtime is slow on, that column will flatter us, and the one for OpenVINO is the fair one.
