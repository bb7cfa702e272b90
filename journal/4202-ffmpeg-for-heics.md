# 4202. FFmpeg is twice as quick for HEICs, and lets more damage through

**The problem.** A HEIC takes a third of release 0.5's CPU, the goal is 0.2, and nearly all of it is libde265. HEICs are also three quarters of the CPU for a mix of phones' uploads.

| 480 tiles of 512 pixels, on one core | ms for a tile | To load it, ms |
|---|--:|--:|
| libde265 1.0.11 | 16.1 | |
| libde265 1.1.1 | 11.5 | |
| Debian's FFmpeg 5.1 | 7.2 | 30 |
| libavcodec 63 | 6.9 | 19 |
| FFmpeg 5.1 with the check below, and a new decoder for each tile | 8.7 | 30 |

That would make a HEIC about 0.18, and the mix about 0.24. Those two are computed.

**A check that FFmpeg can do.** It says nothing about where a stream ends. But it begins a [second HEVC tile](3925-a-heics-tile-is-read-once.md) at whichever byte it has reached. So [the prototype](4202-ffmpeg-prototype.rs) puts known bytes there, whose pixels come out only if the first tile took just its own bytes. libde265 also checks the bit that ends a tile, which nonsense has right once in 190 times, and FFmpeg does not read that bit.

| Tiles with a flipped bit, or bytes dropped, repeated or replaced | Tried | Both answer | Only libde265 | Only FFmpeg |
|---|--:|--:|--:|--:|
| 512 × 512 | 7,680 | 23 | 7 | **3** |
| 256 × 64, where such luck is commoner | 39,598 | 208 | 167 | **122** |

Of those that only libde265 answers, 5 and 136 had bytes repeated, we suppose mostly after the stream's end, where they change no pixel. libde265 must still judge what FFmpeg declines, since some sound streams cannot be lengthened. So FFmpeg's column would be added: a tenth more damaged tiles of a phone's size, and a third more of small ones.

**We kept libde265,** because no more damaged files may get through than before. FFmpeg would also bring 190 MB of libraries, and need a process that is kept.

| Other checks that we thought through | Why they fail |
|---|---|
| Leave the stream's end as it is, and see that the picture ends there | Unread bytes do not show, which is the hole of [3540](3540-a-heic-is-read-twice.md). |
| Hold the arithmetic code at the top of its range through one more block | That shows the ending bit, but the block takes an unknown number of bytes, so the place is lost. |
| Raw samples in the added block, whose flag is such a bit | Allowing them changes how the real picture is read. |
| Both checks, in two readings | It takes as long as libde265. |

One call in FFmpeg that gave its place in the stream would settle it.
