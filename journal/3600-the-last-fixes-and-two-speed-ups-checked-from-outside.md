# 3600. The last fixes and two speed-ups, checked from outside

An independent check repeated [3320](3320-the-new-designs-checked-from-outside.md) and [3340](3340-orders-and-canaries-checked-from-outside.md) after the fixes that followed them. It then tried the int8 kernels and the quicker decoders, in one build.

**It found one fault:** a damaged progressive JPEG got wrong pixels, which was mended before the decoders were merged.

All were development builds on four cores of a very busy AMD machine with AVX-512 and VNNI. Features were hidden from it to stand for older processors. The rig is not committed.

## Orders, canaries and one arithmetic

| Scene | Size | Result |
|---|---|---|
| Random orders with fresh seeds: plain, any old disk, secured, and half on 0.5 | 160 confirmed orders, 55 faults of etcd, 53,053 requests | No order lost, no wrong or withdrawn answer |
| Two restores, then the disk from between them | 2 runs | The rollback held |
| Bad canaries: slow behind a freeze, slow at a tenth beside 0.5, NaN on a tenth | 1 run each | Rolled back in 8 to 38 s |
| Sound canaries, in stalls and in overload | 1 run each | Promoted |
| A precedent's servers are frozen, or etcd is wiped and every server killed | 21,214 requests, 9 faults | One answer, and no fence. Both gave two answers in 3320. |
| Five versions of 0.5 on three kinds of processor: upgraded, killed, taken back and upgraded again | 9,719 requests, 16 restarts | One answer whenever all servers were new |

In the last, a model with scores in the hundreds had answers 1.7e-3 apart while any server of 0.5 was left, as it has on 0.5 alone. The last two rows ran with [3580](3580-a-precedent-for-every-unbound-version.md), and the others just before it.

## The int8 kernels

Each answer had to have the very bits of Python's onnxruntime with VNNI. The inputs were photos, black, white, noise, a chequerboard and values between two pixels. The race against the runtime was switched off, so that the kernels took all that they could.

| Graphs, all with random weights | Tried | Taken with VNNI | Taken on AVX2 |
|---|--:|--:|--:|
| Generated: odd sizes and channels, uneven padding, dilation, gates, shared tensors, extreme zero points, 7 and 8 bits, two outputs | 120 | 68 | 44 |
| Eight of timm's networks through `train --serve int8` | 8 | 4 | 4 |
| The same through ONNX Runtime's quantiser, in three ways | 24 | 1 | 0 |

**All 7,412 answers were exact.** No graph among the 50 whose reasons were read was declined for giving other bits. EfficientNet-B0 was declined at a `QLinearSigmoid`, which the runtime made of its gates. Six signed graphs did not load on AVX2, because they were deployed before that server started. The one of them that was tried without the new kernels does the same.

Three fleets then served such graphs and EfficientNet-Lite2, on mixed processors or beside 0.5. They had 25,275 requests, a quarter with deadlines of 4 to 30 ms, through 12 stalls, 9 kills, 750 clients that hung up, and 14 bits flipped in the kernels' weights. No exact answer was wrong, and every flipped server said that its weights had changed. By the client's clock 15 responses were 50 to 73 ms late. The rig cannot tell that from its own waits for a core.

| A server's CPU for a photo, in ms, over four turns of 60 | 0.5, a release build | With the kernels, and the race on |
|---|--:|--:|
| FBNet-C, which they were not tuned to | 7.9 to 8.8 | 5.8 to 6.8 |
| EfficientNet-Lite2 | 11.6 to 14.4 | 10.6 to 13.0 |
| TinyNet-B, which has EfficientNet's gates | 8.9 to 11.1 | 9.3 to 10.6 |

The machine's load was about 100, so only the first row shows a difference.

## The decoders

A model that returns its input gave the pixels of 343 files under ten recipes. They were progressive and baseline JPEGs, WebPs, HEICs and AVIFs, with grids up to 12 megapixels, crops, turns, mirrors, alpha, 10 bits and film grain. Stored bundles were compared with 0.5, and new ones with the build before the change. **All 1,783 comparisons were identical.** In one more, 0.5 refused a large HEIC, and the rig did not keep its reason. dav1d 1.5 was installed for the AVIFs, and the first build was tried without it. Squeezed JPEGs, WebPs and single AVIFs were within two levels of Pillow's.

| Damaged files | Tried | Newly answered | With what |
|---|--:|--:|---|
| Progressive JPEGs, as first written | 240 | 1 | **Wrong pixels,** from zeros in a Huffman table. It is now refused. |
| The same after the fix, mostly damaged in their headers | 9,347 | 1 | The sound photo's pixels |
| Grids | 1,889 | 329 | The sound photo's pixels, since the crop needs no damaged tile |
| Single HEICs and AVIFs, baseline JPEGs and WebPs | 2,264 | 0 | |

One JPEG with noise in its quantisation table is answered by both builds, up to 16 levels apart.

Sound and damaged files were then sent together while 138 decoders and 7 servers were killed. All 9,439 answers to sound files had their own pixels, and the rest were refused as `unavailable`. Last, EfficientNet-Lite2 took 894 photos of all these kinds through 23 stalls and 6 kills, with both changes and one server of 0.5. Its 810 exact answers were 0.5's.

## Not tried

Real Intel or Arm processors, AVX-VNNI without AVX-512, a release build, trained weights other than Lite2's, two tenants, photos from real phones, progressive JPEGs with other scans than Pillow's, and the decoders' speed. Reconstructions were not computed again.
