# 6300. Where a photo's CPU goes

**The question.** At full size a photo cost a server 3.2 ms, beside a limit of 1.4 ([4702](4702-where-the-time-goes-at-full-size.md)). We expected to find the rest in copies, hashes and system calls. **That was a wrong guess.** Over four fifths of a server's CPU is the kernels and the decoder, and a shared core runs those at about three quarters of its best. The changes here and in [6301](6301-a-jpegs-colours-and-codes.md) and [6302](6302-fewer-products.md) save about 7%.

## The account
Two servers of seven lanes, a frontend and a proxy had 24 cores of a Zen 5, with no TLS. Lite0 took 1,850 photos of 79 kB a second, and Lite2 1,500 of 120 kB. Both were in int8. These are shares of four seconds of `perf` samples, after the changes, scaled to what `bench` counted. The profiled runs were among the slower ones. The machine has no counters of cycles.

| µs for a photo | Lite0 | Limit | Lite2 | Limit | How the limit was counted |
|---|--:|--:|--:|--:|---|
| Expansions and depthwise layers | 872 | 590 | 1,912 | 1,340 | Two vector products a cycle, at 3.1 GHz |
| Projections | 564 | 420 | 1,292 | 980 | The same |
| The stem, in floats | 316 | 210 | 423 | 280 | The same |
| The classifier | 51 | 17 | 42 | 17 | Its weights, from the shared cache |
| Between pieces of layers | 73 | | 102 | | |
| The JPEG's codes | 365 | 170 | 547 | 260 | An estimate of the lookups, at 7 cycles each |
| Its tables, transform, colours and checks | 153 | | 172 | | |
| Resizing | 121 | | 128 | | |
| Checksums of weights, and of the plan | 112 | 25 | 136 | 32 | Two products for each vector |
| The seal of code | 102 | 35 | 127 | 35 | 383 pages, at the pace of the CRC instruction |
| The worker's allocating, copying and the rest | 155 | | 161 | | |
| Linux, in the worker | 84 | | 110 | | |
| The serving loop, and other threads | 186 | | 191 | | |
| **A server** | **3,157** | | **5,343** | | |
| A frontend | 343 | | 409 | | |
| A proxy | 187 | | 201 | | |

Spot checks, probes and copies add 2.2% to 2.6% to the inferences, and are spread over those rows.

**All three nodes take 1.3 to 1.4 times what the bare kernels and decoder do.** Those took 2.45 ms for Lite0 and 4.3 for Lite2 in a plain loop on the same machine, and the nodes 3.4 and 5.7 in the runs further down. So the fleet at full size needed 12 ms of a core because its cores were idle or carried its network, and not because of this path.

**A photo is hashed once,** by BLAKE3 for the proxy's receipt, in 25 µs. Each link adds a CRC at both ends, of 3 to 5 µs. The frontend and the worker each walk the file to see that it suits a lane, in under 10 µs. Copies outside Linux take 30 µs in all. No function of a frontend or a proxy takes a tenth of its time, and about half of that time is Linux's.

**TLS** added 130 µs to a frontend, 60 to a proxy and 100 to a serving loop, in one run on a busier machine. AES is 9 µs at each end. rustls reads 4 kB at a time, so we expected its twenty system calls to be the cost. Linux's share of the frontend's reading thread only went from 69 µs to 73, so we built no buffer.

## Why the slowest lanes are slow
[This patch](6300-lanes.patch) logs each job. Its own code made the seal longer. These are 13,740 jobs of Lite2, and Lite0's had the same shape.

| µs | Median | 90% | 99% | Mean of the slowest 1% |
|---|--:|--:|--:|--:|
| Waiting for a core | 0 | 0 | 27 | 108 |
| Decoding | 991 | 1,376 | 2,099 | 2,028 |
| The model | 3,621 | 5,147 | 6,009 | 5,959 |
| The seal | 186 | 375 | 675 | 321 |
| All | 4,868 | 6,484 | 7,878 | 8,416 |
| Of that, not on a core | 9 | 31 | 624 | 326 |

The model does the same work each time, yet its CPU time has two peaks: 3.6 ms, and 5.6 for about one job in seven. The slow peak grows with the number of jobs that are running, and a core stays slow for only a few jobs. That fits a host which has put other work on the core's second thread. We looked for fixed pairs of virtual cores, so that lanes could avoid them, and found none. A large file adds 1 ms more. Only a machine with whole cores would shorten this tail.

## What changed here
**Huge pages.** [3860](3860-from-bytes-to-scores.md) found that workers had none, and not why. The allocator [bans them](bugs/6300-workers-had-no-huge-pages.md) in the whole process. The kernels now lift the ban while they touch their own memory. To lift it for good would let the heap grow where Linux gives huge pages to all. Linux can ban them except where advised, but only from 6.18 on.

| The model's time over that with small pages, in turns | Lite0 | Lite2 | ResNet-18 | MobileNetV2 |
|---|--:|--:|--:|--:|
| In a plain loop | 0.947, 0.944, 0.974, 0.976 | 0.970 | 0.943 | 0.944 |
| A whole server of one lane | 0.971 | 0.987 | | |

A server's memory did not change by more than it does between runs. A worker's first job may now wait while Linux makes room for such a page. That job is its warm-up or its probe, except for a parity model that has no size for one member.

**The seal.** A loader rehearsed with a row of floats, so the code for a row of pixels came in with its neighbours after every trim. It now rehearses with pixels, and a reading of Lite0's worker has 383 pages where it had 440 to 470. We first blamed the code that ends a load, and leaving that out changed nothing. `perf record -e page-faults -d` named the real functions. The CRC instruction reads a page in 90 ns and carry-less products are no quicker, so only fewer pages can help.

## All of it, in a fleet

| A server's CPU for a photo, µs | Before | After |
|---|--:|--:|
| Lite0, three seeds in turns | 3,190, 3,122, 3,241 | 2,867, 2,908, 3,018 |
| Lite2, two seeds | 5,213, 5,494 | 5,220, 4,934 |

The frontend, which did not change for this, moved by up to 15% between the same runs. So the times in turns on one core are the better guide to each change.

## What stands in the way
- **The kernels are within a tenth of the multipliers' pace** when they have a core to themselves, and [nothing that we tried](6302-fewer-products.md) needs many fewer products.
- **A busy lane rests between jobs** while the worker wakes the loop and the loop wakes it. Of the gaps under 400 µs, nine in ten were over 190, with the log's own write. That costs no CPU, but about 6% of Lite0's lanes. Only a job that is handed over early would end it.
- **Peers were not run again,** so twice their photos for each core is still unshown.
