# 3802. Files that are longer than their row

**Problem.** Once small JPEGs travelled as files ([3800](3800-files-to-lanes.md)), the few that were a little longer than their pixels took as much of a frontend's CPU as all the rest. And their rows might have been packed.

## How long a file may be

From the sizes of 5,000 of ImageNet's validation photos, whose mean is 132 kB:

| Longest file, over its pixels | Decoded in the frontend, 260 x 260 | kB sent | 224 x 224 | kB sent |
|--:|--:|--:|--:|--:|
| 1 | 9.2% | 124 | 32% | 115 |
| 1.25 | 2.9% | 126 | 13% | 118 |
| **1.5** | **1.4%** | **127** | **5.5%** | **122** |
| 2 | 0.8% | 128 | 1.4% | 126 |

For 2 to 6% more bytes, 1.5 leaves a sixth of the decoding. We stopped there for the sake of a fleet whose photos all have that length: it now sends half as much again as before. `--send-rows` undoes that.

At first a file was told from a row by being shorter than the pixels. Now it is told by having none of a row's three lengths. A file that happens to have one is decoded by the frontend.

## Packing a row does not pay

[The script](3802-packing-rows.py) packs 200 rows of 203 kB, from photos that are longer than that. Times are the least of five, on a Zen 5.

| | Size | ms to pack | ms to unpack |
|---|--:|--:|--:|
| LZ4 on pixels | 0.99 | 0.12 | 0.06 |
| zstd 1 on pixels | 0.94 | 0.32 | 0.16 |
| LZ4 on the differences between neighbours and colours | 0.96 | 0.24 | 0.05 |
| zstd 1 on those | 0.67 | 0.40 | 0.22 |
| The same, with little search for matches | 0.67 | 0.33 | 0.21 |

The times leave out taking the differences. At best it saves 67 kB for 0.54 ms, and that is how long 67 kB take at 1 Gbit/s. So it is slower on any quicker link, and it would be a fifth form of row. It was not built.
Rows of phones' photos were not tried. Their uploads are ten times their rows, so the link into a frontend fills first.
