# 3924. libwebp, in a process that is kept

**The problem.** The Rust decoder took 58 ms for a WebP of 1,600 pixels, and libwebp takes a third of that. But it is C, so it needs a process, and starting `tailcut` takes 5.6 ms of CPU.

| Design | |
|---|---|
| A process for each photo | It adds over a quarter. |
| A warm parent that forks for each photo | It has the best isolation, but each photo faults its pages in again, and the frontend would have grandchildren to watch and count. Not built. |
| **A thread keeps its process for its next photo** | A thread serves one tenant, so a process does too. |

A process is kept only after a photo that was sound and light, and gets none after two seconds. So leaks are bounded, and its CPU time soon counts as the frontend's demand. It can open no file, and its limit on memory is fixed. The soft limit on CPU is set for each photo, and the parent watches the clock. Small HEICs and AVIFs gain too. What we give up is that a file which took over the process could see or spoil its own tenant's photos for those two seconds.

In one benchmark's process, libwebp with its own conversion to RGB took 0.38 of the time before. Converting only the crop ourselves made that 0.35. Through a frontend it is 0.42 to 0.46 of release 0.5's CPU, and the goal was 0.35. Over four fifths of that is the child's own code, and nearly half is libwebp's arithmetic decoding.

WebPs of under 512 × 512 pixels, with alpha, lossless or animated stay in Rust.

**Pixels and damage.** 450 sound files, from Pillow and from `cwebp` with random filters, segments and sharpness, gave the same bytes under random recipes.
Our first version answered 414 more of 2,500 damaged files. The check for a hole decodes a file without its end, and libwebp's wrapper refused any such file for its stated length, which passed for proof. Given the bare frame, the verdicts are the same on all 2,500.
A WebP has no checksum, so 687 of those get through, as before. **In 18 of them, the wrong pixels are now other wrong pixels.** We suspect nonsense coefficients that overflow libwebp's 16 bits, and did not confirm that.
