# 3925. A HEIC's tile is read once

**The problem.** [3540](3540-a-heic-is-read-twice.md) left two readings of each tile, because libde265 does not say how much of a stream it has read. One reading gives one bit, and there are three cases.

| Design | |
|---|---|
| Our own intra decoder in Rust | It might reach 0.15. But it is over a thousand lines, and would put HEVC's patents into our executable. |
| FFmpeg | It is quicker, but checks nothing at a stream's end. |
| Change the end so that the stream goes on for exactly one more block | Nonsense does that too, once in 200 times. That is the same hole. |
| **Change the end so that it ends an HEVC tile, and state where the next begins** | libde265 compares that with its place in the stream, and warns. |

**How.** The top two values of the arithmetic code's range mean "the slice ends". Subtracting two from the stream, as one long number, changes no earlier decision, and reads as "the slice goes on" and then "the tile ends". We rewrite the parameter sets for a picture that is one small block taller, with a second tile there, no filter across the border, and a crop that hides it. That tile's data is zeros, which never end, so it gives the warning for running past the picture.

| The stream | Warnings |
|---|---|
| Sound | That one alone |
| Ends early, or ends at the last block with bytes unread | None, as the second tile is never reached |
| Goes on past the last block | Another: no end of the tile, or the wrong place |

Only the first case is accepted. Any other is judged by the two readings as before, so no sound file is refused. That covers pictures of several slices or part blocks, and about one sound stream in 200, whose range is too small for the subtraction. That share is computed, not counted.

**Figures.** Two photos took 0.63 of the CPU before, and 0.80 for a stored bundle, where libheif still decodes every tile again. Through a frontend, ten photos of 12 megapixels took 0.30 to 0.31 of release 0.5's CPU. **The goal of 0.2 is missed:** libde265 is 89% of what is left, so the least is about 0.27. Its release 1.1.1 gave the same ratio. On three busy cores a photo took 180 to 380 ms, and the goal was 100 on four idle ones.

**Checks.** 119 small files from x265, with random block sizes, wavefronts, filters, scaling lists and samplings, gave the same bytes as before in 400 decodings. On 4,500 damaged copies, each verdict and each row was the same, with libde265 1.0.11 and 1.1.1. When we stated a place that was one byte off, the large photos took 1.6 times as long as before, so the library does check it. We had no file from a phone.
