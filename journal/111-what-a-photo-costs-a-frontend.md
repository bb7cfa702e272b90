# A quicker resize that saved nothing

**Problem.** 600 uploads a second of 500x375, with parity on every group, should take 0.7 of a frontend core and add 5 ms at p99.
[Entry 97](097-a-photos-way.md) left them at 0.81 to 0.97. **Both are still missed.**

A profile gives about 48% to decoding (half of that to Huffman codes), 16% to resizing, and most of the rest to the query thread, where
the kernel's share is largest. For one 42 kB photo on a busy core, in microseconds:

| | Decode | Resize |
|---|--:|--:|
| **`image` and `fast_image_resize`,** kept | 730-770 | 270-310 |
| `zune-jpeg` called directly | 720-770 | 265-280 |
| The same, built for x86-64-v3 | 750 | |
| Luma and chroma planes, resized before they are converted | 640-690 | 580-620 |
| Our own resize, in floats | | 353 |
| Our own resize, in integers | | 161 |
| Pillow with libjpeg-turbo, called from Python | 968, when `zune-jpeg` took 688 | |

Ours mixed whole rows and transposed, twice. It is in `c4d5296`, and a later commit removes it.
The benchmark's bundle also used release 0.1's filter, 5% of the CPU, where training now makes crops, so we changed that too.
`benchmarks/photos.py 500-floats`, in three alternating runs on a 32-core AMD EPYC virtual machine that ran nothing else:

| | Cores | p99 at the socket, ms |
|---|--:|--:|
| The library, the filter | 0.89, 0.95, 0.85 | 5.0, 5.3, 4.8 |
| Our resize, the filter | 0.86, 1.05, 0.95 | 4.9, 6.6, 5.3 |
| **The library, crops** | **0.85, 0.95, 0.86** | **5.2, 6.4, 5.5** |
| Our resize, crops | 0.87, 0.87, 0.92 | 5.7, 5.9, 5.8 |

The p99 includes the server, whose mean was 0.6 ms. Crops cost less to make and more to send.

**Choice: the library.** We expected 11% from the two changes and got nothing. In the frontend's own build, our resize took 19% of the CPU, a third of that
because two copies of 16 bytes had become one call to `memmove`. Mending that might gain 4%, which is not worth 130 lines of our own vector code.

Decoding and resizing alone are about 0.55 of a core, with the quickest decoder that we have timed. The one design that meets 0.7 is still entry 97's
`files`, which moves that work to the servers and doubles the p99.
