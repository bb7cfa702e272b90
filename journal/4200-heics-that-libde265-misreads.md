# 4200. HEICs that libde265 misreads

**The problem.** [3960](3960-an-independent-check-of-decoders-and-kernels.md) mended wrong colours in 4:4:4 for new versions, and left them for stored ones, which keep libheif's pixels. It had inferred the cause. This time we read libde265's source and history, and found three faults, of which two also reached new versions. All need 4:4:4.

| The stream | Releases | Mean error, in levels | Now |
|---|---|--:|---|
| Implies the default scaling lists | Before 1.0.16 | 12.2, in stored versions | 0.45, as for any sound file |
| Has lists of its own, whose 16 × 16 colour lists differ from the 8 × 8 ones or from luma's largest | All that we read, up to 1.1.3 | 15.4, in all versions | Refused |
| Predicts colours from luma | 1.0.17 to 1.1.2 | Not measured, since x265 writes none | Refused with those releases |

The errors are of one smooth photo, beside its source. The standard derives the 32 × 32 colour lists from the 16 × 16 ones. Old releases take the 8 × 8 ones, and new releases luma's.

| For a stored version | Verdict |
|---|---|
| Name the lists in the file that libheif reads | The parameter set grows by five bytes, so every box around it and every offset after it would move. It would miss a set that is in the stream. Not built. |
| Give every such stream a new version's pixels | It would change right answers by a level or two, for photos with no large block of colour, and on every machine with a newer library. |
| **Decode it with and without the lists named.** If the planes differ, it gets a new version's pixels | Right answers keep their bits, which we checked with 1.0.11 and 1.1.1. Only such streams pay for the two decodings. |

An overlay that fails this comparison is refused, in new versions too, since only libheif composes those.
