# The last series at Kestrel's size

[benchmarks/kestrel.md](../benchmarks/kestrel.md) has the results: 17 runs at `537aa8c`, seeds 12801 to 12817. Every start succeeded. Client machines had 6 cores, where
[the series before](127-kestrel-before-the-mends.md) had 4. A later change to the quarantine is not in these runs.

**The floor was 0.053%, against 0.0063% before, and we did not find out why.** It was eleven bursts of 150 to 540 misses on eleven machines with almost no stolen time, and
three quarters of those misses fell in pauses of the load generator. We looked three ways:

- `slice` on three of those machines, each alone and with no network, missed 0.04 to 0.11%, nearly all in such pauses.
- A real-time process that slept 5 ms at a time on 86 machines, during the last run, was never 40 ms late. So whole machines did not stop, at least not then. One core may have.
- The same build ran `slice` for 50 s on eight new machines, while we watched the generator's threads. None stalled, and they missed 0, 0, 1, 1, 2, 3, 5 and 33 of 240,000, the last with a tenth of its time stolen.

So it is more likely those machines than the code, but we did not run the old code on them.

**The proxies met the target once in three,** after [five causes were mended](125-why-the-proxies-missed.md): 0.15%, 0.095% and 0.23%, against 2.2 to 2.8%. Then the neighbours got busy,
and the last run missed 2.2% again. In it, 37% of one client machine's time was stolen, and that machine had 37% of the misses. Even the median client machine missed 0.6%.
A proxy adds two wake-ups each way on the caller's machine, and nothing covers those. The later runs also had new inputs or faults, so they do not tell these apart from the noise.

**The first run with machine faults was mistimed** by 16 s, so its loss of power came after the measured minute. We kept it, and ran one more.

## The proxy on one machine, again
No quiet machine was free, so these ran on the series' client machines at their noisiest, seeds 12851 to 12853. [The rows](../benchmarks/results/clients.jsonl) are at the end of that file.

| | stock client | proxy |
|---|--:|--:|
| `frontend-stalls`, missed % | 0.81, 0.75, 0.62 | 0.077, 0.0024, 0.019 |
| `slice`, missed % | 0.041, 0.11, 0.099 | |
| `work`, on `slice` and on `frontend-stalls` | 1.258, 1.262, 1.258 | 1.256, 1.257, 1.266 |
| `frontend-kills`, queries lost or missed | 244, 222, 372 | 1,306 (15% stolen), 2, 8 |
| Added at 600 queries a second: median, ms | | 0.13, 0.24, 0.14 |
| ... p99, ms | | -0.16, 3.1, 0.29 |
| ... memory, MB | | 14, 14, 14 |

Envoy and saturation were not run again. One try of `frontend-stalls` and `frontend-kills` on four cores of a machine with a load average of 89 missed 13% each (seed 12531).
Simulated `kestrel-everything-stalls` missed 0.0021, 0.0017 and 0.0022% (seeds 12541-12543).
