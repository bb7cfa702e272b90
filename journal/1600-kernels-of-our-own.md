# 1600. Kernels of our own

## The problem
The real job's points are set by the bare runtime's time, and our jobs took 1.09 to 1.2 of it. [1440](1440-late-binding.md) showed that no scheduling makes up for that.
[1460](1460-reading-the-seal-at-the-speed-of-memory.md) had tried every setting of the runtime, and OpenVINO is no quicker in floats. It guessed that kernels of our own would gain a sixth at most, and had not counted zeros.

## The roofline
Lite2 has 858 million multiply-adds, or 15.6 ms at the peak of a Zen 3 core, where the runtime takes 24.4. On photos, 59 to 83% of the inputs of most later projections are zero after their ReLU.
Without those terms there are 623 million. Its activations add up to tens of megabytes, and the seal then reads 24 MB of weights a second time.

## The design
- **The same bits.** We read the graph as the runtime has optimised it, and keep its order of additions: 128 channels at a time for a pointwise convolution, one block of channels for others, the bias last.
  A product with zero changes no sum. So no version's answers change, and the test at a load is plain equality. Winograd's method would gain more on ResNet, and was ruled out by this.
- **One product kernel, dense or sparse.** Each band of pixels counts its nonzeros and takes the quicker. So a dense input costs only the count.
- **An inverted residual block is one layer.** Its two wide images exist only as a band of 128 channels.
- **Weights are checksummed just after their last use,** from the core's own cache. That takes 0.35 ms, where the seal took 0.9 ms alone and 3.3 ms on twenty busy cores.
- **The runtime keeps the head.** Our first version also did the pool and the last matrix. The first other model that we tried ended in `ReduceMean`, and real heads vary without end, so the model is now cut after its last convolution.

## Where the time goes
Lite2's convolutions on one quiet Zen 3 core, in ms. Deep dense products run at the core's peak.

| Dense, deep | Dense, shallow, and the stem | Sparse | Dense for want of zeros | Finding zeros | Depthwise | Checksums | Other |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6.0 | 3.0 | 3.0 | 1.3 | 0.7 | 3.1 | 0.35 | 0.9 |

Bands of 100 to 640 pixels, sparse panels of 8 or 15 vectors, prefetching 16 to 64 kB ahead and the threshold for skipping each moved the total by under 2%.
Our first depthwise kernel loaded each input once, and chained five dependent additions. Loading it again for each tap was 8% quicker with AVX2 and 18% with AVX-512, on Zen 4.

## What it gains
Mean ms over 39 runs on photos (13 for ResNet-50 in floats), in turns with the bare runtime, with the least in brackets. Ours includes its checksums. No output differed in any bit.

| | Ours | The bare runtime |
|---|--:|--:|
| Lite2, one quiet Zen 3 core | 21.9 (20.6) | 26.9 (24.4) |
| The same, 24 at once | 28 to 32 | 34 to 36 |
| Lite2, a busy Zen 4 | 21.4 (18.0) | 27.4 (22.6) |
| ResNet-50 in floats, there | 94.7 (85.4) | 99.8 (89.7) |
| ResNet-50 in int8, there | 32.2 (23.9) | 29.4 (24.0) |

**We had hoped for 0.65, and got 0.8.** The runtime was nearer to the peak than we thought. ResNet's inputs are 40% nonzero, where the sparse kernel is bound by the second cache and barely wins.
In int8, 82% of the groups of four bytes have a nonzero one, so nothing is skipped, and all that is gained is the seal's second reading.

## Two faults of the first version
- A head that ends in `ReduceMean` failed the comparison, since the runtime's sum depends on its input's alignment. Our output is now aligned as its own are.
- **The comparison looked only at the model's final output.** The planner misread a change of layout, and a saturating head hid that from the probes, so wrong answers were marked exact. It was never released.
  A load now compares the convolutions' own output too, in shape and in every bit, which no head can hide.
