# 3380. What the fixes cost on the real job

**Problem.** On JPEG uploads with EfficientNet-Lite2, three short runs missed more than release 0.5 did. **There is probably a small loss, and it is not mended.** The likeliest cause is an old 8-bit parity model, which no longer saturates on AVX2 and so takes longer. The spot checks cost a little, and only near full load.

## Every run
Twenty lanes, each server frozen 1% of the time, on a quiet EPYC, with the two builds in turns. T is the bare runtime's time for one inference. A deadline is 6 ms more than 1.9 T at the two tight points, and than 2.5 T at the others.

The first runs, of `aca5f42c` with T at 33.3 ms and 12 s a point, in missed %. In the starred one the host made the CPUs wait 6 s, against 1 to 2.

| Seed, build | Tight, 50% busy | Tight, 70%, four lanes | Usual, 80% | Peak, 90%, four lanes | Albums, 70% |
|---|--:|--:|--:|--:|--:|
| 71, 0.5 | 0 | 0.039 | 0 | 0.046 | 0 |
| 71, new* | 0.082 | 0.217 | 0.052 | 1.055 | 0.099 |
| 72, 0.5 | 0 | 0 | 0 | 0 | 0 |
| 72, new | 0.028 | 0.020 | 0 | 0.016 | 0 |
| 73, 0.5 | 0 | 0 | 0 | 0.015 | 0 |
| 73, new | 0 | 0 | 0 | 0.015 | 0.082 |

The later runs, as queries missed by 0.5, by the new build, and offered. The first three rows are `606956be` with T at 37.4 ms, and one `bench` drove both builds for 12 s. The others are `934b0640` with T at 34.9 ms, each under its own `bench`, for 10 s (albums 12 s).

| Seed | Tight | Tight, four lanes | Usual | Peak | Albums |
|---|--:|--:|--:|--:|--:|
| 81 | lost, 0, 3180 | lost, 0, 4462 | 0, 0, 5106 | 0, 0, 5768 | lost: over 0.1% in both |
| 82 | 0, 1, 3145 | 0, 0, 4527 | 0, 0, 5168 | 0, 0, 5823 | 0, 0, 4703 |
| 83 | 0, 1, 3263 | 0, 1, 4527 | 1, 0, 5195 | 0, 0, 5921 | 0, 0, 4528 |
| 84 (albums: 81 again) | | 1, 0, 3898 | | | 7, 13, 4929 |
| 85 (albums: 84) | | 0, 3, 4003 | | | 0, 2, 4459 |
| 86 (albums: 85) | | 0, 2, 3957 | | | 1, 1, 4843 |
| **Pooled %: 0.5, new** | 0, 0.021 | 0.005, 0.024 | 0.006, 0 | 0, 0 | 0.034, **0.068** |
| Limit | 0.05 | 0.1 | 0.01 | 0.1 | 0.05 |

Our script lost four results, so we played albums' seed 81 again, knowing it to be bad. In one second of it both builds run out of room. Without it, albums has 0.005% and 0.016%. Misses behind a frozen server were 4 in 84,000 for 0.5, and 11 in 91,000 now. That is too few to be sure of.

## Which change costs what
**The parity model.** This bundle was made by 0.3, with weights of a full 8 bits. The second machine has no VNNI, so they are now made unsigned ([3042](3042-no-sum-saturates.md)). In the bare runtime, with its own setting for that, a parity query took 54 ms in place of 40, beside 24 ms for the model. A slower reconstruction would explain misses behind frozen servers, but no run has isolated it. `tailcut train` now writes 7 bits, so making the bundle again should end this. We did not try that.

**The spot checks** ([3280](3280-a-spot-check-has-a-live-querys-rights.md)). The simulator, with eight seeds of 300 s, as queries missed and rebuilt %. [The patch](3380-repeats.patch) has the variants.

| | Peak, of 1.3 million | Tight, four lanes, of 1.0 million | Albums, of 1.0 million |
|---|---|---|---|
| Release 0.5 | 61, 0.79 | 9, 0.18 | 13, 0.25 |
| **Now** | 92, 1.09 | 5, 0.20 | 16, 0.30 |
| Now, with no checks at all | 57, 0.71 | 7, 0.17 | 15, 0.24 |
| Patient three times (3% more work at peak) | 114, 1.07 | 3, 0.19 | 19, 0.27 |
| Patient nine times (6% more) | 57, 0.83 | 0, 0.18 | 14, 0.26 |
| A repeat waits for one free lane, unless three checks wait | 84, 0.87 | 8, 0.17 | 15, 0.26 |
| The same, for two free lanes | 72, 0.89 | 9, 0.18 | 14, 0.26 |
| The same, tried after every job | 77, 0.85 | 6, 0.18 | 13, 0.26 |
| Now, with parity 1.5 times as slow (four seeds, doubled) | 262, 1.45 | 26, 0.20 | 52, 0.29 |

With no checks the new core equals 0.5, so the changes to tasks cost nothing that shows. We kept the checks as they are. Waiting would save 0.002% of queries at peak, and would let a faulty server answer about 100 more jobs before its check.

**The transport's rule for pauses** was not timed by itself. No miss in the later runs had a cause at the frontend.

**The 2 s more for each run** are `bench`'s own: it took as long with either build's nodes. It now records known answers, and its checker took a second longer.

**Open.** A new `bench` with `--nodes` of 0.5 reported about one violation for each reconstruction on this bundle, and none with its own nodes. We take that for 0.5's saturation, which the checker no longer repeats, but did not confirm it.
