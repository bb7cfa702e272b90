# 2161. What the fixes cost the real job

JPEGs went to EfficientNet-Lite2 on 20 servers of one lane, half busy, each frozen 1% of the time. The deadline is 1.9 T and 6 ms, where T is the bare runtime's time, measured before each run. Release 0.4 and `96e81ee9` took turns on a quiet EPYC of 32 cores, for 20 s each.

| Seed | Code | T, ms | Missed, % | Rebuilt, % | Work | A job, ms |
|--:|---|--:|--:|--:|--:|--:|
| 1 | 0.4 | 33.6 | 0 | 0.28 | 1.04 | 31.8 |
| 1 | New | 27.7 | 0.028 | 2.56 | 1.15 | 34.5 |
| 2 | 0.4 | 26.4 | 0.066 | 3.97 | 1.13 | 32.1 |
| 2 | New | 32.1 | 0 | 0.36 | 1.05 | 30.9 |
| 3 | 0.4 | 26.2 | 0.053 | 3.25 | 1.13 | 32.8 |
| 3 | New | 25.7 | 0.118 | 4.86 | 1.17 | 35.2 |

T sets both the deadline and the load, and it varied by more than the code did. No run missed over nine queries, so these show no difference in misses, and rule out only a large one. At a like T, the new code does 1% to 4% more work, as one spot check in 50 would, and its jobs may take 2 ms longer.

With little more than the fixes to waiting (`bc8ccd2f`), it missed 0, 0.093% and 0.105%, and the release 0.031%, 0.051% and 0.109%.
