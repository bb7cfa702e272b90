# A server judges itself

*This entry's `benchmarks/liar.py` is in commit `bdabc1f`.*

**Problem.** With one bit of a bias flipped in one of five servers, a fifth of all `exact` answers were wrong, and nothing said so.
[Comparing servers](082-catching-a-liar.md) had to spare any steady error under 50%, because sound processors differ. Yet it convicted
healthy servers over errors of 5e-7 in an output near zero. A server that is compared only with itself needs no such allowance.

**The rule.** A server records seven probes of each model as it loads, and keeps running them again. One thread for each model, the
examiner, does that for the embedded runtime and for backends, in place of a backend's probe thread, the embedded sickness check, asking
again after a failure, and ejection. Only the examiner withdraws a model. The watchdog stays, since it times jobs and judges nothing.

## Wrong answers

`benchmarks/liar.py`: five servers at 200 queries a second each, seeds 1511 to 1513, on a shared machine. "Before" is `b62e2ee`.

| One server has | Wrong answers before | After | Out of service after |
|---|--:|--:|--:|
| A bit of a bias flipped, through `/proc/PID/mem` | 4,000, 4,004 and 3,999 in 20 s, and never found | 84, 24, 4 | 0.03 to 0.43 s, and then it reloads and serves |
| A backend with another version's weights | 94, 32, 21 | 72, 28, 64 | 0.15 to 0.38 s |
| A backend that is wrong on 20% of requests | 26, 52, 10 | 31, 57, 258 | 0.6 to 3 s |
| A backend that is wrong on 2% | 9, 58, 159 | 24, 188, 19 | 6 to 45 s |

The flips happened to fall late in a period. The worst case is a whole one, which here is 200 answers. A server that is wrong only at
times is found no sooner than before, and later on the whole: probes are up to four times rarer on a backend, and the frontends no longer
eject. In the run with 258, the probe was wrong twice running, which passed for changed weights and earned a second chance.

The last row is from the code after the frontends stopped convicting servers. The others are from `d9ab40e`, where they still did. There
the 2% runs gave 153, 159 and 96, and in one of them only a frontend had found the server when the run ended, after 150 s.

## What a check costs a busy server

A probe of a 28 ms model that takes the only lane makes the next query wait for up to 28 ms, which leaves nothing of a 60 ms deadline.
Commit `d9ab40e` has the alternatives. [One script](150-beside-the-queries.py) times them on a one-lane server with a core of its own.

| | Queries held up by 10 ms, of 4,080 | Longest wait for the core |
|---|--:|--:|
| No checks | 59 | 2.3 ms |
| The probe takes the lane | 87 | |
| A spare copy stands in, and the probe has normal priority | 90 | 17.7 ms |
| **The same at nice 19** | 65 | 5.0 ms |
| The same under `SCHED_IDLE` | 62 | |

The first column is four runs of 40 s with [a 35 ms model](150-a-slow-model.py), 93% busy. The host's own noise is most of it, and single
runs ranged from 0 to 35, so only the sums say anything: 40 checks held up about 30 queries at normal priority, and few or none at a low
one. The second column is the kernel's count for the worker's thread, in one run of 20 s with EfficientNet-Lite2, 78% busy.

Nice 19 and `SCHED_IDLE` could not be told apart here, though [they differ in a rollout](151-loading-beside-the-queries.md). We chose nice 19 because it still gets 1.5% of a full core, where the other gets 0.3%
and would need 9 s for one probe. Checks take 0.1% of a core for the demo's model and 0.8% for Lite2. The price is memory: a one-lane
Lite2 server grew from 176 to 245 MB. One session shared by all threads would need no spare, but our binding of ONNX Runtime does not
allow that safely, and we did not build it. A backend's probes cannot have a low priority, so they are only made rarer.

## False alarms

One core repeats itself bit for bit, so the embedded runtime has no tolerance at all. Elsewhere an output is measured against 0.01 at
least, so that rounding near zero passes. A model is not compared if its graph draws random numbers, or if it fails to repeat itself as
it loads. A probe that draws an error has five tries: with one, a backend that fails 5% of requests would be out much of the time.

**Given up.** A server that is right on its probes and wrong on other inputs used to be ejected, and is now only reloaded and reported.
