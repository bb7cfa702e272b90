# 4153. The first figures for capacity

**The question.** `capacity.py` had never run on a whole machine. The goals were twice the best peer's photos for each core with Lite2 and ViT-B, 1.5 times with ResNet-50, and 80% of the bare rate. **None is met.** Both searches had 32 virtual cores of a Zen 3, a deadline of 60 ms, and one seed. Rates are for each core.

## Lite2

| System | Rate | Queries | Missed % | Rebuilt % |
|---|--:|--:|--:|--:|
| *At `296a0d8b`, before [4152](4152-plain-avx2-on-a-zen-3.md)* | | | | |
| tailcut, one lane | 32.8; 39.9 | 8,369; 20,481 | 0.05; 2.2 | 0.5; 3.6 |
| tailcut, four lanes | 34.0; 37.6; 41.2 | 8,678; 9,747; 10,569 | 0.07; 0.06; 2.9 | 0.1; 0.9; 5.0 |
| Envoy | 13.6; 27.3 | 7,025; 7,034 | 0.41; 0.53 | |
| Envoy with hedging | 13.4; 20.1; 26.8 | 3,412; 5,263; 6,907 | 0.38; 0.46; 3.0 | |
| *At `b3a12e98`* | | | | |
| tailcut, four lanes | 30.7; 33.8; 36.9 | 15,720; 8,788; 9,569 | 0; 0; 0.24 | 0.01; 0; 0.7 |
| | 43.0; 45.1; 47.1 | 22,016; 11,579; 24,140 | 0.26; 1.2; 1.4 | 1.7; 3.7; 4.3 |
| Envoy | 11.8; 23.6 | 6,100; 12,062 | 0.44; 0.24 | |
| | 28.3; 33.0 | 21,757; 8,406 | 0.62; 4.0 | |

The step that failed 0.1% at 36.9 was eight seconds of a run in which the host took 1.1% of the time. The first search missed 0.06% at 37.6, so the true rate may be higher than 33.8.

**What stands in the way.** A photo costs us 20.5 ms of CPU and the peer 26. So even with every core full we would serve 49 against its 24 to 28, and twice needs nearly all of that. Plain AVX2 leaves little more ([4152](4152-plain-avx2-on-a-zen-3.md)). With VNNI our server takes 0.58 of OpenVINO's time for this model, where here it takes about 0.8, so the ratio should be better there. That was not run.

## ResNet-50

One core takes 40 ms for it on an idle machine and 58 on a busy one, so both systems need two cores for each photo.

| System | Rate | Missed % | CPU ms for a photo |
|---|--:|--:|--:|
| tailcut, four lanes | 11.0; 13.2; 15.4 | 8.2; 18; 30 | 69, and 55 with a long deadline |
| Envoy, two threads | 7.7; 9.2; 10.8 | 3.1; 9.8; 24 | 77 |

There was time for one round, and its rates were all too high. The search takes its ceiling from a run with a long deadline, in which our jobs have one lane and cost a fifth less. A second round would have gone lower.

## The script

- Starting a fleet took 15 s for 8 s of measuring, so a run now plays three rates.
- A target that fails at a third of the ceiling is given up. Envoy's runs had gone to rates that could never hold 0.1%.
- Every system gets repeated photos. None keeps its answers, and the checker would otherwise run each upload again.
- The bare rate on an idle machine is a quarter to a half above that with all cores busy, so both are printed.

**Not done.** ViT-B, a second seed, the hedging peer in the second search, and other periods for Envoy's health checks. Our bundle of ResNet-50 was quantised on the photos that the peer's accuracy was checked on.
