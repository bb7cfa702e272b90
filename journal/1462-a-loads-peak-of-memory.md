# 1462. A load's peak of memory

**The problem.** ViT-B's peak in a rollout was 8.0 times its file, and the goal was 5. A sealed load has ONNX Runtime write the optimised model and read it back, and we held every copy on the way.

By [this script](1462-memory.py), with random weights, in resident MB. The file has 346. Each row has the changes above it.

| | A first load | A rollout |
|---|--:|--:|
| Before | 2,442 | 2,758 |
| Each file is in memory only until the runtime's log says that it is parsed | 1,454 | 1,901 |
| The allocator gives a huge block back at once | 1,454 | 1,901 |
| The seal lets go of weights that are freed once packed; glibc is trimmed between the stages | 1,164 | 1,893 |
| Trimming in the middle of a stage too | 1,124 | 1,862 |
| **In place of the trims, glibc keeps no block of over 1 MiB during a load** | 1,110 | 1,588 |

That is 4.6 times the file. The second change did nothing by itself, as a later peak hid it. A later load took more than the first, we suppose because glibc had raised its threshold by then. What is left is the runtime's three copies as it writes its own format.
Where a second copy must confirm the first, the two are no longer in memory together.

Six lanes take 509 MB, and the bare runtime in Python 594. For ResNet-50 those are 203 and 387.

**Exits.** Any process that has loaded the runtime now skips its destructors, so the server's tests need no patch of their own. That covers a panic in the main thread too.
A server still leaves by `_exit`, since the runtime may register a destructor after our handler.
