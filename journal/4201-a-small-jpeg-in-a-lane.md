# 4201. A small JPEG in a lane

**The problem.** The commonest upload, of 122 kB and 0.23 megapixels, took 1.8 ms of a lane in which Lite2 takes about 9. That is on an Emerald Rapids, whose core ran at 2.45 GHz and, shared with its other thread, at no more than three instructions a cycle.

**The limit.** Each lookup of a code waits for the last, and we timed that chain at 7 cycles. We estimate 100,000 lookups, which is 0.3 ms, and 0.2 ms of vector instructions for the rest.

| Share of the time before | Before | After |
|---|--:|--:|
| Codes of the blocks that the crop keeps | 36% | 29% |
| Codes of the others | 16% | 13% |
| Transform, and colours | 16% | 15% |
| The resize's pass across, and down | 10%, 4% | 4%, 3% |
| Tables, weights, searches and copies | 18% | 17% |

Times are beside the code before, in one process, in turns, as each file's best of five. There were 250 of ImageNet's photos under Lite2's recipe, and 40 of 1,600 pixels.

| Step, each with those before | Small | 1,600 px |
|---|--:|--:|
| A block that is not kept is passed in leaps of as many codes as 12 bits hold. Lengths have small tables of their own | 0.93 | 0.96 |
| Pairs in place of fours across, packing instructions, places that an address can scale, and vectors to find markers and stuffed bytes | 0.85 | 0.87 |
| One check in a refill, a length that is loaded at once, and one copy fewer of the tables | **0.81** | **0.82** |

The second row's changes were made together. Its largest was an accident: an array's iterator made the compiler copy each vector through a misaligned stack slot, which was two fifths of the pass across. [3922](3922-a-photo-is-resized-as-it-is-decoded.md) had suspected the cache.

**A loop without branches lost** ([the patch](4201-no-branches.patch)). A block's end is mispredicted nearly every time, and by our count that is half of the codes' time. So we made the table, the place and the block into state that conditional moves update. We expected 0.75 of the time, and it took 1.8 to 2.1 times as long. The choice of the next table then joins the chain that every lookup waits for.

| Weighed and not built | Why not |
|---|---|
| Two places of the stream in one loop | It needs the loop without branches, and a second pass to put the coefficients in place. |
| Sixteen places in a vector | Gathers are unsafe code, and slow on a Zen 3. |
| A transform in 16 bits | It would save about 4% on Intel only, and needs a second path for nonsense that overflows. |

**Checks.** Beside the code before, under random recipes, 3,396 decodings of sound files and 26,604 of damaged or refused ones gave the same bytes and messages. All ran with AVX-512. A test holds the packing to the same bytes with AVX2 and SSE2, but we timed neither.

**What stands in the way.** It takes 1.5 ms, or three times the limit. Half is still codes, whose branches we could not remove.
