# 3540. A HEIC is read twice, and only where it is kept

**The problem.** Each tile was decoded three times: twice to find damage ([2134](bugs/2134-heics-as-cameras-write-them.md)), and once for its pixels. [3121](3121-colours-from-planes.md) then added a plain conversion of 16-bit copies, for 1.19 times release 0.5's CPU. The goal was 0.2.

**The limit.** libde265 is 81% of what is left after one decoding of the kept tiles, so with this library the least is about 0.24.

| Design | CPU beside 0.5's | Damaged tiles answered, of 1,260 |
|---|--:|--:|
| Three decodings of all tiles | 1.19 | 2 |
| One decoding, with libde265's warnings and a look at whether the last samples were written | 0.29 | **4** |
| **The real decoding, and one without filters of a stream with another end** | 0.46 | the same 2 |

The times are of four photos of 12 megapixels, through the decoder's process. The tiles came from nine, and were cut, flipped by a bit, or had 512 bytes dropped, repeated or replaced. All were enlarged photos that x265 coded in tiles of 512 pixels. We had none from a phone.

**One decoding was the plan, and it lost** ([the patch](3540-one-decoding.patch)). After damage the decoder reads nonsense, and each block then ends the stream by a chance of about 1 in 200. If that is the last block, the picture is whole, there is no warning, and only the unread bytes show the damage. libde265 does not say how many it read. A trial of 560 tiles had been too small to show this.
We looked for a way to change a stream's end so that one reading tells all. A reading gives one bit, the warning, and there are three cases: too long, right and too short. A decoder that reports its place in the stream would need one pass, and that is the way to 0.2.

The altered reading nearly always ends in a warning, which settles it. Only otherwise do we need the third reading, to compare pixels. So the verdict on a tile is what it was.

**Only the kept tiles.** A crop of 224 from 256 needs 36 of 48. The first tile is always decoded, since it gives the others' size and colours. Damage in a skipped tile, a thumbnail or a gain map is no longer refused, unless the file is cut off or has a run of zeros. It cannot reach the model's input: bytes that go missing before a kept tile shift that tile, which then fails.

**Strips.** Planes stay in bytes. Rows are converted 128 at a time, straight into their upright places, and resized while they are in the cache. No whole photo in RGB is made or turned. We could have left the turn to the resize, as for a JPEG, but its order of passes would change stored pixels. The conversion is now 2% of the time.

**Through a frontend,** on five other photos, three rounds in turns on three busy cores of a Zen 4:

| | 0.5 | Now |
|---|--:|--:|
| CPU, ms | 1,522, 1,460, 1,558 | 698, 696, 702 |
| Wall, ms | 992, 871, 931 | 341, 346, 397 |

Ours was a development build with this crate optimised. The forecast for such a HEIC is now 0.55 of what it was. Bundles of 0.5 and earlier still have libheif decode all tiles after the check.

**Pixels** were those of the code before in all of 720 trials: 120 HEICs and AVIFs of each sampling, with grids, crops, turns and alpha, under random recipes, for new and stored bundles.
