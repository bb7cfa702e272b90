# 4151. AMX

**The problem.** On a processor with AMX the kernels left every convolutional model in int8 to the runtime, which was assumed to be quicker there. Nobody had timed it. On an Emerald Rapids it is not: ONNX Runtime 1.32 takes the same time for Lite2 and ResNet-50 with AMX hidden, and our kernels for AVX-512 took 0.50 and 0.83 of it. OpenVINO does use the tiles, and took about 0.65 of our time for ResNet-50.

**The limit.** A product of two tiles does the work of 256 products of vectors. On this virtual machine, whose cores have busy neighbours, it took 16 ns, and 8 in quiet moments. A load of a tile took 9 ns from either cache, **and the two did not overlap.** Two tiles by two need one load for each product, so 25 ns is the limit, against about 95 for vectors. ViT-B has 1.03 million such products, and ResNet-50 about 0.3 million with padding.

**The design.** Tiles only make sums of integers, in a buffer. The code that rounds them is that of AVX-512, so the bits cannot differ, and the weights keep their layout.

- A tile reads 16 evenly spaced pixels. A convolution counts along its padded image, and drops the sums that fall between two rows.
- Each run of neighbouring input words is filled up to 16 with weights of zero. A layer stays on vectors if under 7 of 16 would be of use.
- Tiles are configured in each piece of work and released after it, which takes about 0.1 µs. So any thread can take any piece.

Each row is the time over that of the row before, as the median of 12 to 25 turns on one core.

| Change | Lite2 | ResNet-50 | ViT-B | DINOv2-small |
|---|--:|--:|--:|--:|
| Dense layers and a transformer's products on tiles, with no Winograd | 1.01 | 0.82 | 0.69 | 0.82 |
| All four loads before the four products | | 0.94 | 0.96 | |
| Biases added in vectors and not loaded as tiles; a depthwise layer's output copied to where tiles can read it | 0.94 | 0.86 | | |

With AMX hidden, the times of AVX-512 did not change.

**Tried and dropped.** [Expansions on tiles](4151-expansions-on-amx.patch) made Lite2 2% slower. They have two to four tiles' worth of inputs, so storing the sums costs as much as making them. Prefetching into the first cache and the streaming load gained nothing, since the cache is not the limit.

**Wrong guess.** We expected three or four times the speed, from the nominal 5 ns. Four fifths of ResNet-50's and of a transformer's products are now spent in the tiles' own instructions, at 35 to 40 ns each with their loads.

**Left.** Attention is in 16 bits, which tiles do not have, and is now a sixth of ViT-B's time. A machine whose cores are its own was not tried, and may want the loads between the products.
