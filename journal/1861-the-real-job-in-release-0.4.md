# 1861. The real job in release 0.4

[real-job.md](../benchmarks/real-job.md) has the method and the results. This entry has the runs behind them, and what went wrong.

- **We suspected that the small parity job was as slow as the model.** The servers' histograms have some hundreds of jobs under 20 ms, where the model takes 21 at best, so it does not seem to be.
- **T is a poor unit on this host.** Of 20 copies of the bare runtime, 12 took 25 ms, five 31 or 32, and three 42. The median jumps between the first two, while a job's mean stays near 30. Using only the even cores changed nothing.
- **Envoy's workers now drop hopeless requests.** Without that, it missed 16% of `tight-busy` and 45% of `peak`, and with hedging 29% and 63%.
- **ResNet-18 is no quick neighbour here.** In floats it missed 20% at 60 ms with nothing beside it. In int8, on about 40% of 16 servers, it missed 0.014% alone, and 4.0% and 31% with DINOv2 on 30% and 60%.
- **Keeping the last lane open** (`c0bcfcdc`) took the quick model from 13, 11 and 8.7% missed to 4.3, 1.7 and 6.7%, in turns, and the slow one from none to 3.1, 1.5 and 6.9%. It was reverted, since it livelocked the simulator. `8bd08841` and `0f0e7a0c` still have it.
- We meant to make five seeds of 20 s, and had time for four of 6 s.

A line gives missed over offered, good %, rebuilt %, inferences, the servers' and the frontends' CPU, and kB between nodes for a query, then causes, violations and stolen %. `t` is tailcut, `e` Envoy and `h` Envoy with hedging.

## `10171c36`, Lite2, 20 s
The indented counts are the fleet's metrics late in the run, with jobs by their time in seconds.
```text
tight-busy, seed 48211: T is 26.2 ms
 t 63/10549 g99.109 r3.64 w1.09 s29.4 f2.66 b225 fronten:2,no_room:13,server_:40,slow_mo:1,stalled:7 v0 st0.0
   model:7591 parity:1866 busy:149 cancelled:428 0.015:106 0.02:215 0.025:4070 0.03:2204 0.035:567 0.04:582 0.045:308 0.05:19 0.055:1 0.07:5 0.08:2 0.5:3 copy:3 resend:4 rebuilt:185 reroute:123
 e 1714/10549 w1.00 s33.6 v0 st0.0
 h 3088/10549 w1.13 s37.2 v0 st0.0
tight-busy, seed 48212: T is 25.6 ms
 t 125/10875 g98.510 r4.85 w1.09 s29.8 f2.71 b225 fronten:1,no_room:20,server_:92,slow_mo:6,socket:1,stalled:5 v0 st0.0
   model:7708 parity:2347 busy:180 cancelled:355 0.015:241 0.02:302 0.025:4025 0.03:1869 0.035:649 0.04:1003 0.045:386 0.05:8 0.055:2 0.06:1 0.08:2 0.15:4 0.2:2 0.3:4 0.5:2 copy:3 resend:6 rebuilt:293 reroute:159
peak, seed 48211: T is 26.8 ms
 t 32/13390 g99.537 r2.87 w1.01 s26.6 f2.64 b211 fronten:2,no_room:18,server_:11,stalled:1 v0 st0.0
   parity:636 copy:9 resend:10 rebuilt:281 reroute:149 model:9455 busy:160 cancelled:10 0.015:141 0.02:99 0.025:5006 0.03:2244 0.035:811 0.04:1096 0.045:323 0.05:7 0.06:2 0.07:3 0.08:6 0.5:4
 e 5991/13390 w0.97 s30.1 v0 st0.0
 h 8494/13390 w1.00 s30.9 v0 st0.0
peak, seed 48212: T is 28.2 ms
 t 930/12734 g92.092 r5.32 w0.98 s29.7 f2.85 b203 fronten:1,no_room:390,server_:534,stalled:5 v0 st0.0
   model:8765 parity:1053 busy:146 cancelled:15 0.015:211 0.02:167 0.025:3361 0.03:2998 0.035:568 0.04:744 0.045:654 0.05:478 0.055:45 0.06:6 0.07:5 0.08:2 0.1:1 0.15:4 0.2:1 0.3:5 0.5:4 copy:6 resend:12 rebuilt:488 reroute:129
```

## `11ae5c45`
```text
ResNet-50 int8, 15 s (48 ms alone on a core; train warned that int8 changes 3.2% of answers)
tight, seed 90417: T is 50.4 ms
 t 175/3028 g93.560 r6.01 w1.13 s71.0 f3.17 b163 no_room:3,server_:44,slow_mo:118,stalled:10 v0 st0.0
 e 54/3028 w1.00 s62.1 v0 st0.0
 h 227/3028 w1.16 s72.5 v0 st0.0
tight-busy, seed 90417: T is 61.1 ms
 t 2/3523 g99.688 r3.55 w1.05 s64.3 f2.73 b158 server_:1,stalled:1 v0 st0.0
 e 45/3523 w1.00 s63.6 v0 st0.0
 h 45/3523 w1.14 s70.1 v0 st0.0
usual, seed 90417: T is 49.2 ms
 t 706/4946 g84.917 r5.01 w0.98 s62.2 f3.02 b150 no_room:320,server_:382,stalled:4 v0 st0.0
 e 572/4946 w0.99 s57.2 v0 st0.0
 h 615/4946 w1.09 s58.9 v0 st0.0
peak, seed 90417: T is 49.5 ms
 t 1101/5490 g79.308 r3.93 w0.88 s54.0 f2.77 b135 fronten:1,no_room:726,server_:373,stalled:1 v0 st0.0
 e 2525/5490 w0.96 s54.6 v0 st0.0
 h 2346/5490 w1.01 s54.9 v0 st0.0
albums, seed 90417: T is 49.1 ms
 t 207/4207 g94.176 r5.75 w1.03 s63.3 f2.86 b159 no_room:68,server_:139 v0 st0.0
 e 207/4207 w1.00 s56.6 v0 st0.0
 h 345/4207 w1.09 s61.0 v0 st0.0
Lite2, DEADLINE:BUSY. Here Envoy's workers drop what has under 0.8 T left (shedding)
1.5:0.1, seed 61731: T is 24.6 ms
 t 42/1670 g96.826 r4.55 w1.11 s30.5 f2.53 b238 decodin:1,fronten:1,slow_mo:35,socket:2,stalled:3 v0 st0.0
 resend 133/1670 g92.036 r0.00 w1.08 s35.6 f2.84 b235 decodin:11,fronten:3,slow_mo:105,socket:3,stalled:11 v0 st0.0
 shedding 98/1670 w1.00 s33.0 v0 st0.0
1.5:0.5, seed 61732: T is 29.8 ms
 t 11/4034 g99.083 r3.94 w1.13 s34.5 f2.94 b241 fronten:3,server_:1,slow_mo:5,stalled:2 v0 st0.0
 resend 20/4034 g99.504 r0.00 w1.10 s33.6 f2.77 b238 no_room:4,server_:2,slow_mo:7,socket:1,stalled:6 v0 st0.0
 shedding 97/4034 w0.99 s32.9 v0 st0.0
1.5:0.95, seed 61733: T is 30.6 ms
 t 875/7367 g87.756 r4.67 w0.94 s30.2 f3.00 b207 decodin:1,fronten:9,no_room:598,server_:240,slow_mo:11,socket:6,stalled:10 v0 st0.1
 resend 425/7367 g94.231 r0.00 w0.99 s29.2 f2.84 b218 decodin:2,fronten:7,no_room:188,server_:214,socket:2,stalled:12 v0 st0.0
 shedding 985/7367 w0.94 s28.8 v0 st0.0
4:0.1, seed 61741: T is 25.1 ms
 t 0/1629 g100.000 r0.12 w1.01 s28.0 f2.27 b212  v0 st0.0
 resend 0/1629 g100.000 r0.00 w1.01 s31.6 f2.57 b211  v0 st0.0
 shedding 2/1629 w1.00 s31.4 v0 st0.0
4:0.5, seed 61742: T is 27.5 ms
 t 0/4271 g100.000 r0.05 w1.01 s30.5 f2.51 b217  v0 st0.0
 resend 0/4271 g100.000 r0.00 w1.01 s29.4 f2.40 b214  v0 st0.0
 shedding 9/4271 w1.00 s31.6 v0 st0.0
4:0.95, seed 61743: T is 26.4 ms
 t 709/8704 g91.521 r3.79 w0.94 s27.4 f2.74 b201 no_room:591,server_:109,stalled:9 v0 st0.0
 resend 798/8704 g90.832 r0.00 w0.92 s27.5 f2.71 b196 no_room:667,server_:114,stalled:17 v0 st0.0
 shedding 860/8704 w0.97 s28.1 v0 st0.0
2.5:1.5, seed 61751: T is 25.3 ms
 t 6719/14229 g52.604 r2.46 w0.55 s16.8 f2.58 b118 fronten:6,no_room:6448,server_:255,socket:2,stalled:8 v0 st0.0
 resend 6303/14229 g55.703 r0.00 w0.57 s16.9 f2.53 b125 fronten:2,no_room:6068,server_:215,socket:2,stalled:16 v0 st0.0
2.5:2, seed 61752: T is 24.6 ms
 t 12104/19511 g37.774 r1.69 w0.42 s12.3 f2.38 b93 fronten:34,no_room:11360,server_:698,socket:4,stalled:8 v0 st0.0
bad-day, seed 61753: T is 24.9 ms
 t 1397/13038 g88.810 r4.76 w0.94 s26.6 f2.89 b199 fronten:10,no_room:963,server_:402,socket:12,stalled:10 v0 st0.0
bad-day, seed 61754: T is 25.3 ms
 t 1197/12736 g89.989 r5.32 w0.95 s26.8 f2.88 b201 fronten:10,no_room:731,server_:408,socket:32,stalled:16 v0 st0.0
bad-day, seed 61755: T is 24.7 ms
 t 1487/13022 g88.281 r4.85 w0.93 s26.9 f2.82 b198 fronten:13,no_room:1049,server_:411,socket:2,stalled:12 v0 st0.0
```

## `c6dcd9ea`
```text
capacity.py --deadline-ms 80 --turns 5 --seed 38800: system, servers, rate, missed, rebuilt, stolen
tailcut, 29 513 0.000% 0.31% 0.0%
envoy, 30 513 0.707% 0.00% 0.1%
envoy-hedged, 30 513 5.909% 0.00% 0.6%
triton, 30 513 0.648% 0.00% 0.1%
tailcut, 29 770 0.627% 2.95% 0.2%
envoy, 30 257 0.543% 0.00% 0.0%
envoy-hedged, 30 257 0.349% 0.00% 0.0%
triton, 30 257 0.465% 0.00% 0.0%
tailcut, 29 641 0.157% 3.02% 0.0%
envoy, 30 128 0.495% 0.00% 0.0%
envoy-hedged, 30 385 0.730% 0.00% 0.1%
triton, 30 385 0.351% 0.00% 0.0%
tailcut, 29 706 0.000% 0.86% 0.0%
envoy, 30 192 0.207% 0.00% 0.0%
envoy-hedged, 30 321 0.250% 0.00% 0.0%
triton, 30 449 0.423% 0.00% 0.0%
tailcut, 29 577 0.000% 0.40% 0.1%
envoy, 30 224 0.591% 0.00% 0.0%
envoy-hedged, 30 128 0.155% 0.00% 0.0%
triton, 30 128 0.853% 0.00% 0.0%
| tailcut | 29 | 18.0 (not 20.0) | 22.0 (not 24.1) |
| envoy | 30 | none (not 4.0) | 6.0 (not 7.0) |
| envoy-hedged | 30 | none (not 4.0) | 10.0 (not 12.0) |
| triton | 30 | none (not 4.0) | none (not 4.0) |
15 s runs in turns; f, s = frontend and server us
slice 55101 0.3.0 0/72381 g99.997 r0.18 w1.26 f316 s376 seg6.9 v0 st0.0
slice 55101 now 1/72381 g99.990 r0.25 w1.26 f254 s756 seg5.9 v0 st0.0
slice 55102 0.3.0 1/71630 g99.996 r0.17 w1.26 f311 s363 seg6.9 v0 st0.0
slice 55102 now 0/71630 g99.997 r0.22 w1.27 f263 s787 seg5.9 v0 st0.0
slice 55102 f8a2ef6 3/71630 g99.899 r0.45 w1.25 f187 s306 seg5.4 v0
slice 55103 0.3.0 0/72440 g99.997 r0.17 w1.26 f340 s408 seg7.0 v0 st0.4
slice 55103 now 0/72440 g99.997 r0.18 w1.26 f274 s810 seg5.9 v0 st0.2
noisy 55101 0.3.0 230/72381 g99.597 r3.18 w1.47 f407 s979 seg10.3 v0 st0.1
noisy 55101 now 107/72381 g99.829 r1.17 w1.34 f304 s1508 seg6.9 v0 st0.1
noisy 55102 0.3.0 127/71630 g99.729 r3.07 w1.47 f418 s1022 seg10.4 v0 st0.3
noisy 55102 now 78/71630 g99.863 r1.21 w1.34 f298 s1555 seg6.8 v0 st0.9
noisy 55103 0.3.0 121/72440 g99.735 r2.86 w1.47 f411 s1033 seg10.4 v0 st0.7
noisy 55103 now 84/72440 g99.851 r0.91 w1.34 f281 s1429 seg6.8 v0 st0.1
```

## The results that these replace
Each run lasted 15 s, with `0d071a4e` on 32 virtual cores of an AMD EPYC (Zen 3: family 25, model 1) that ran nothing else.
The last column is the share of the CPU that the host took from tailcut's run, Envoy's and the hedged one. Over 1%, a run would measure the host's other tenants.

| Point | Seed | T, ms | tailcut missed % | Good % | Rebuilt % | Envoy missed % | With hedging | Stolen % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `tight` | 733630 | 35.1 | 0.000 | 99.98 | 0.3 | 0.64 | 1.34 | 0.1, 0.0, 0.0 |
| | 903786 | 28.5 | 0.019 | 99.89 | 1.9 | 1.07 | 5.29 | 0.0, 0.0, 0.1 |
| `tight-busy` | 733630 | 27.0 | 1.153 | 98.39 | 6.5 | 12.01 | 21.60 | 0.0, 0.0, 0.0 |
| | 903786 | 34.4 | 0.016 | 99.98 | 0.4 | 0.95 | 4.00 | 0.0, 0.0, 0.0 |
| `usual` | 733630 | 27.7 | 0.023 | 99.93 | 1.7 | 18.12 | 35.38 | 0.0, 0.0, 0.0 |
| | 903786 | 31.5 | 0.013 | 99.96 | 0.6 | 1.54 | 8.87 | 0.0, 0.0, 0.0 |
| `peak` | 733630 | 32.5 | 0.036 | 99.91 | 1.7 | 21.07 | 29.24 | 0.0, 0.0, 0.1 |
| | 903786 | 24.9 | 10.241 | 89.26 | 5.4 | 66.96 | 80.80 | 0.0, 0.0, 0.0 |
| `albums` | 733630 | 32.4 | 0.000 | 99.98 | 1.1 | 1.58 | 4.19 | 0.0, 0.0, 0.0 |
| | 903786 | 27.1 | 0.348 | 99.37 | 3.6 | 4.84 | 16.63 | 0.0, 0.0, 0.0 |

**Compare only within a row, and loosely.** T ranged from 25 to 35 ms. Where it came out low, the deadline was shorter and the fleet busier than intended, for both systems.
tailcut's three worst runs had the three lowest T. A run has 4,000 to 11,000 queries, so one miss is about 0.01 to 0.02%.

These percentages pool both seeds, weighted by their rates of queries. Envoy has its better setting, which was always without hedging.

| Point | Missed (goal) | Good (goal) | Rebuilt | Envoy missed | A tenth of that |
|---|--:|--:|--:|--:|--:|
| `tight` | 0.010 (0.05) | 99.93 (99.85) | 1.2 | 0.88 | 0.09 |
| `tight-busy` | 0.65 (0.1) | 99.09 (99.7) | 3.8 | 7.15 | 0.71 |
| `usual` | 0.018 (0.01) | 99.94 (99.9) | 1.2 | 10.36 | 1.04 |
| `peak` | 5.81 (0.1) | 93.88 (99.7) | 3.8 | 47.06 | 4.71 |
| `albums` | 0.19 (0.05) | 99.65 (99.85) | 2.5 | 3.36 | 0.34 |

Only `tight` meets its goal for missed, and only it and `usual` meet those for good. All but `peak` miss under a tenth of what Envoy does.
All meet the limit of 5% rebuilt, though two single runs exceed it. [The journal](1610-the-real-job-on-our-own-kernels.md) has earlier results.

## Beside a backfill
```sh
PYTHONPATH=harness .venv/bin/python benchmarks/backfill.py --bundle BUNDLE --photos PHOTOS --seconds 25
```

In one run on the same commit and machine, with 0.01% stolen, 16 servers could do 591 photos a second. Live photos came at half that rate, with a deadline of 74 ms.

| Beside them | Live missed | Work done, of the most |
|---|--:|--:|
| Nothing | 14 of 7,423 (0.19%) | 50% |
| A backfill with `priority=background` | 1 of 7,403 (0.014%) | 75% |
| One with only a minute's deadline | 17 of 7,341 (0.23%) | 87% |

Neither backfill meets both goals. Only the first meets that of under 0.05% missed, which live photos alone did not, and only the second meets that of 85% done.
