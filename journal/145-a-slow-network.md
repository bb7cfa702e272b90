# A slow network

**Problem.** The first run of `kestrel-busy` on real machines missed 1.5%, where the simulator had 0.0007%. A round trip took 3 to 4 ms there, and we had tuned
everything at 0.2. With `--round-trip-ms 3` the simulator missed 0.6%, so we could work there. [Journal 168](168-kestrel-again.md) has the real runs, and the weight that a frontend gives its own jobs, which was mended beside this.

Three things were wrong, and all come of acting on news that is a round trip old.
- A server's reported wait was taken as it stood, though it is a round trip shorter by the time that a job gets there. Jobs that had crossed the report on their way were forgotten.
- A job left a queue to save 3 ms, and then spent 4 on its way to another.
- So more queries took a smaller job, the 5% ran out, and the rest were refused, whatever their odds.

**The rules.** A report counts as of when our next job would arrive. A job's patience includes the trip that leaving would cost. And the more of the smaller jobs have been used, the longer a
query takes its chance with its own: from its safe start, up to seven tenths of the way to even odds. So the last smaller jobs go to the longest queues. That last rule did the most.

## What was tried
Simulated, missed %, over seeds 7301 to 7303. `3afcb06` has each option behind a variable. The simulator adds jitter, so a round trip of 3 ms averages 4.5.

| | a fifth of `kestrel-busy`, 3 ms | `busy`, 3 ms | `up` of [143](143-servers-that-are-not-heard-from.md), 2 ms | `small-pods`, 2 ms |
|---|--:|--:|--:|--:|
| Before | 0.62 | 0.11 | 0.39 | 0.093 |
| Rationing, and grace by jitter (below) | 0.19 | 0.063 | 0.090 | 0.056 |
| ... patience, and every wait less a round trip | 0.11 | 0.045 | 0.13 | 0.065 |
| ... patience, and the report moved in time | 0.11 | 0.046 | 0.11 | 0.040 |
| **... and jobs that crossed the report** | 0.11 | 0.040 | 0.082 | 0.037 |
| ... and a turn without the round trip | 0.11 | 0.049 | 0.084 | 0.041 |
| The bold row without patience | 0.13 | 0.054 | 0.090 | 0.050 |

On one seed, rationing alone took the first column from 0.63 to 0.22, and the third from 0.35 to 0.11. Letting only lasting overload forbid a long queue changed nothing.
At 0.2 ms, ten named workloads moved by no more than chance.

## What we got wrong
**We judged a server's silence by the network's jitter, and not by its whole delay,** since a long way delays every heartbeat alike. In the simulator that took over a third off the stalled queries at 2 ms. On real machines it
doubled the misses, in five pairs of runs out of five, and `d8c89ed` took it back. The simulator charges nothing for a heartbeat, and a real network is slow because it is busy.

## What is left
A query on 91% busy servers ends about 38 ms after it came. A stall after about 34 ms is noticed too late for even the smallest job. Covering those would take a smaller job for nearly a third of the
queries, and there are no lanes for that. So we estimate that about 0.05% stays missed at this round trip, whatever the routing.

The final code, with the whole delay as grace, misses 0.066% to 0.075% of `busy` at 3 ms (simulated, seeds 14761 to 14763).
