# 1730. Workers and our own kernels on real machines

## The questions
Since [the last such runs](1570-late-binding-and-kestrel-on-real-machines.md), models run in worker processes, quick models no longer run inline, strikes are gone, and Lite2 runs on our own kernels.
One machine has neither the cores nor the network to say what that does at full size. The questions and the order of the runs were written down before any machine was started.

**A. Do 120 servers of one lane hold 4,200 JPEGs a second on EfficientNet-Lite2, within 60 ms?** The goal is 0.5% missed. Seeds 17301 to 17303, each on this release and then on 0.3 (`7f21f53`).
If the fleet is over 95% busy, one more pair runs at 80% busy with a deadline of 2.5 inferences.

**B. What does `kestrel` miss?** The goals are 0.1%, a tenth of what 0.3 misses, and 99.7% good. Do worker processes cost anything there, and does the warm-up still quarantine good inputs? Seeds 21871 to 21873, in the same turns.

Both use the same machines: one for etcd and the checker, 30 of 6 cores for racks, and 15 of 8 for frontends. Pairs of A and B alternate. A series stops at its first failure, and every run is reported.

[1842](1842-kestrel-with-six-cores-a-rack.md) has the tables, and [these rows](data/1842-kestrel.jsonl) all 12 runs that finished. None had a violation, a broken connection or a crash. Figures are missed %, and this release is `97fa0b09`.
The median frontend machine lost 14% to 24% of its CPU under `kestrel`, where the last set lost 3% to 10%. Release 0.3 missed about ten times what it did then, so compare only within this entry.

## B: workers cost 1.8 times the CPU, and nothing is quarantined
This release missed 9.9, 8.4 and 19, and `7f21f53` 25, 7.5 and 12. Every goal is missed, and the clients' floor alone, 0.48 to 3.4, is above 0.1.

| A frontend's machine lost (cases) | under 10% | 10% to 20% | 20% or more |
|---|--:|--:|--:|
| `97fa0b09` | 1.5 (6) | 5.3 (12) | 18 (27) |
| `7f21f53` | 2.1 (9) | 9.1 (18) | 27 (18) |

At equal loss this release did somewhat better. But its frontends lost more in every pair and its racks less, so neither the totals nor this table ranks the two.

**Servers took 673 to 748 us a query, against 386 to 404.** Before workers it was 400 to 415, on other machines. These are sums over the 750 servers' whole lives, in one run of each (seeds 21872 and 21871):

| Thread | User s | System s | Waiting for a core, s | Times scheduled, millions |
|---|--:|--:|--:|--:|
| `7f21f53`, serving, with the model inline | 2,042 | 805 | 5,255 | 21 |
| `97fa0b09`, serving | 651 | 830 | 11,006 | 26 |
| `97fa0b09`, 6,022 workers | 3,618 | 777 | 17,739 | 22 |

Three quarters of the rise is user time, so the wake-ups' system calls are the smaller part. We first blamed cold caches, with 200 workers on each machine.
[Each job also has its own reading of the code](1620-worker-processes.md) now, which is as likely. We did not profile it. With Lite2 the serving thread is 3% of a server's CPU.

All 200 frontends' counters showed no query refused as `quarantined`, warm-up included. Release 0.3 refused 11,288, 7,182 and 5,749. The warm-up still missed about twice what the measured minute did.

## A: quicker jobs, and still overloaded
A job took 28 to 29 ms of CPU, against 33 to 36. That is the servers' CPU time over their jobs, smaller ones included.

| One pair each | `97fa0b09` | `7f21f53` | This release's causes |
|---|--:|--:|---|
| 4,200 a second, 60 ms | 40 | 60 | `no_room` 71%, `server_queue` 23% |
| 3,400, 70 ms | 21 | 40 | `no_room` 62%, `server_queue` 34% |
| 2,750, 88 ms | 2.6 | 11 | `frontend_pause` 25%, `client` 24%, `no_room` 20%, `server_queue` 16% |

**We sized the second pair wrongly.** It was meant to be 80% busy, but a process's CPU time leaves out what is stolen. Scaled by the racks' stolen share, a job held its lane for 33 to 35 ms, and the lanes were full. The third pair is sized by that.
**Seeds 17302 and 17303 were not measured.** Time allowed one more pair, and we gave it to the corrected load before seeing either. Seed 17302 was starting when the machines were given back.
Whether machines that can carry 4,200 a second reach 0.5 is still open.

## What went wrong in the measuring
- `bench` had been seen to stand still for 12 s as it began to measure, on a crowded machine. It read every worker's `smaps_rollup` on the thread that injects faults, and now does so only after the run. Workers stopped splitting their mappings in the same build, so we do not know which was the cause.
- The first start failed on every host, since we had not brought ONNX Runtime's library. The trial at home had found it in the checkout.
- Release 0.3's first start failed too. Its `bench` refuses an empty `--bundle-store` once another host has deployed the bundle, and the trial had shared one folder. We gave it the folder that this release had filled. Neither failed start gave a result.
- Frontends logged over a thousand times that they withheld a reconstruction because the audit log was late. `bench` turns that log on, and we did not count the misses that it caused.
