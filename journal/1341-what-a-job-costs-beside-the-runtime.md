# 1341. What a job costs beside the runtime

**The problem.** A job took about 1.2 times what the bare runtime does, and the goal was 1.08. That goal is not met.

[The script](1341-overhead.py) runs the bare runtime and each server in turns on one core, and takes the median ratio of their CPU times. The machine was a crowded Xeon, and two runs differ by up to 0.05.

| A job's CPU, without self-checks | Before | After |
|---|--:|--:|
| EfficientNet-Lite2 | 1.19, 1.21 | 1.16, 1.17 |
| The same in int8 | 1.17 | 1.12 |
| ResNet-50 | 1.21 | 1.13 |
| The same in int8 | 1.19, 1.15 | 1.12, 1.10 |

**The roofline.** One core here reads memory at 13.2 GB/s. Lite2's seal has 24.7 MB, so its reading cannot take under 1.9 ms, or 7% of an inference. It takes 2.3.

| A checksum of 24 MB, in GB/s | From memory | From the shared cache |
|---|--:|--:|
| `crc32fast`, as before | 9.0 | 20.2 |
| **The same, asking for lines 16 kB ahead** | 11.7 | 19.9 |
| **Four streams of the CRC instruction** | 10.6 | 17.1 |
| XXH3 from `twox-hash`, at its best step | 7.4 | 10.8 |
| Only touching each line | 13.2 | 21.5 |

The third row is for processors without VPCLMULQDQ. On one such EPYC, with both threads of each core busy, the seal took 18% of an inference, most of it inside `crc32fast`. The table is the Xeon's, and does not show the gain there.

**Each change.**
- Our first prefetching went through an iterator for each line, and made jobs 5% slower.
- Floats were copied twice, and the second copy was 0.5% of a job.
- A slow parity size kept Lite2 from learning which pages of code it uses. Its reading took 1.0 ms, and that of a model which had learned took 0.37.
- Working space is kept between runs. Giving it back and faulting it in again were up to 1% of a profile, which is within the script's noise.
- **Lanes share one session,** which ONNX Runtime allows on the CPU. ResNet-50 on four idle lanes went from 811 MB to 160, its peak from 1,143 MB to 568, and its load from 15.0 s of CPU to 3.9. A job is no quicker for it.
  Three real models that loaded at once went from 1,617 MB to 813, which is still four times their files. We did not trace the rest.
- **Self-checks run in idle time,** and are left behind and run again at the usual priority after a second. They still take 2 to 3% of a core for Lite2, and 7 to 9% for ResNet-50 in floats, now for each server and not for each lane.
  Running a probe or a recent query, and not both, would halve that. We did not, since some faults would then last twice as long.
- **A model with no jobs is seldom checked.** Three real models on four lanes took 23.2% of a core, and take 0.36%, over four minutes.

**What did not help.** Huge pages changed the bare runtime's time by +1.3% for Lite2 and -0.4% for ResNet-50, and turning its memory plan off by under 1%. [Reading weights from the cache](1342-stages.md) lost.
One reading for several lanes' outputs was not built: by arithmetic, four busy lanes overlap so seldom that it saves under 1%. The demo's model still pays for its reading of the code.
