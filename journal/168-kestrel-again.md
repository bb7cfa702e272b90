# Release 0.3 on real machines

[Entry 1571](1571-kestrel-at-release-0.3.md) has the final series, at `d8c89ed`. This is what came before it and what we learned from it.
[168-real-machines.jsonl](data/168-real-machines.jsonl) has the rows of the trials. Figures are missed %, on real machines unless they say otherwise.

**Problem.** The first runs at full size, at `6dea871`, were far worse than one machine had led us to expect. Three to five frontend machines lost 5% to 16% of their CPU time.

| | seed | missed | good | rebuilt | largest causes |
|---|--:|--:|--:|--:|---|
| `kestrel-calm` | 16821 | 0.20 | 99.79 | 0.16 | `slow_model` 54%, `frontend_pause` 19% |
| `kestrel` | 16822 | 0.23 | 99.76 | 0.40 | `slow_model` 57%, `frontend_pause` 15% |
| `kestrel` on release 0.1, straight afterwards | 16822 | 0.020 | 99.97 | 0.29 | |
| `kestrel-busy` | 16823 | 1.5 | 98.37 | 3.9 | `slow_model` 33%, `no_room` 32%, `server_queue` 22% |

Two thirds of the frontend machines had the scheduler traced during those runs. The trials below ran a quarter of the fleet for 20 s, without that.

## Frontends all chose the same server
We suspected TLS, which release 0.1 lacks. On the four noisiest machines we missed 0.14 with it, 0.060 without it and with repeated inputs, and release 0.1 missed 0.014 (seed 16831).
One counter told more: for every 100 queries, servers turned away 9 of our jobs and 1 of release 0.1's. Each costs a round trip, which was about 4 ms.

The simulator showed the same once we gave it a slow network. On a fifth of `kestrel` with `--round-trip-ms 5`, release 0.1 missed 0.018 and we missed 0.21.
[Entry 20](020-routing.md) had made a frontend's own jobs count four times, and [77](077-small-batches-and-familiar-servers.md) had taken the last of that out, at a round trip of 0.2 ms.
There a server's report is as good as one's own count. At 4 ms, all of its frontends act on the same old report.

Simulated, seed 16840, on top of the rules of [145](145-a-slow-network.md). The weight is a multiple of the round trip over the model's time, so it is next to nothing on one machine.

| Weight of own jobs | a fifth of `kestrel`, 5 ms | a fifth of `kestrel-busy`, 3 ms | ... 2 ms | `crowded`, 3 ms | `up` of [143](143-servers-that-are-not-heard-from.md), 2 ms |
|---|--:|--:|--:|--:|--:|
| None | 0.16 | 0.12 | 0.043 | 0.93 | 0.067 |
| 16 | 0.021 | 0.080 | 0.033 | 0.60 | 0.078 |
| **32** | 0.0088 | 0.068 | 0.027 | 0.71 | 0.073 |
| 64 | 0.0079 | 0.076 | 0.032 | 0.71 | 0.081 |

On 48 random workloads from seed 16900 it changed nothing: misses were 0.995 times what they had been at 0.2 ms, and 1.02 times at 2 ms. On real machines one pair of runs of `kestrel` went from 0.070 to 0.013,
and one of `kestrel-busy` from 0.27 to 0.29 (seed 16852).

These did less for `kestrel` at 5 ms, in simulation. Patience that includes a round trip took it from 0.21 to 0.13. On top of that, groups of four alone gave 0.068, work that is ten times as dear 0.061,
12 links in place of 16 gave 0.081, and 24 links 0.17. Each was a line or two, and we kept none of them as a commit.

## Heartbeats slow the network that they measure
Entry 145 judged a server's silence by the network's jitter, and not by its whole delay. That grace is also the least gap between heartbeats. A quarter of `kestrel-busy`, in turns:

| | seed 16852 | 16852 | 16853 | 16854 | 16855 | rebuilt % | median, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Twice the jitter | 0.29 | 0.16 | 0.24 | 0.24 | 0.35 | 2.7 to 3.1 | 37.9 to 38.5 |
| **Twice the delay** | 0.13 | 0.14 | 0.14 | 0.088 | 0.15 | 1.6 to 2.2 | 37.1 to 37.6 |

The simulator ranks them the other way, with 0.068 and 0.18 at 3 ms, since messages cost it nothing. We went by the machines. The median and the servers' CPU time both rose with the shorter grace,
so we take the cause to be its extra heartbeats and false alarms, but we did not count them. Three runs of a still longer grace were lost to a mistake in the trial's own code, and one other run to an etcd that was not yet up.

## The bursts are not the load generator's
[Entry 128](128-the-last-series.md) saw a few hundred queries lost at a time on quiet machines, and suspected the load generator. We listed every time that one of its threads was 15 ms late.
There was none in the three runs above or in any trial of this release. In the final series with stock clients there were 70, of 31 ms at most, all on machines that lost 30% of their time or more.

Bursts still came. The clearest lost 299 queries in 64 ms, on all 13 frontends of one machine and on no other machine, while its clients sent on time. Nearly all were `stalled_server`.
So that machine's network stood still, which here is one thread of a tunnel. We left the generator as it is. The bursts of entry 128 did fall in its pauses, so they may have had another cause, which did not return.

## What we got wrong in the final series
- **We gave the proxies' frontends half as many machines as the series before had.** CPU time seemed ample, but a machine's tunnel has one thread, and through proxies it carries the clients' traffic too.
  It was 91% to 97% busy, TCP's round trip was about 30 ms, and three runs missed 95% to 99%. Release 0.2 missed 96% there. We played the same seeds again on 30 machines, and publish both.
  There they still missed 2% to 6%. We did not run release 0.2 on those 30, so we cannot say how much of the step from its 0.15% is the noise of the machines.
- **We expected `uploads` to scale with its model.** It took 16.5 ms here and not 26, so the workload's rule gave a deadline of 38 ms. Decoding, the margin and a row's way over the network stayed at about 10 ms together.
  We had fixed the runs at 60 ms before the first at 38. Those at a lower rate were added after the first two at 60.

## What is left
- **At the same loss of CPU, a frontend machine still misses three to eight times as much as under release 0.1,** until it loses 30% and both fail. A query costs our frontends 260 us against 180, and 1.38 jobs against 1.25.
  TLS is not the CPU's difference, which was the same without it. On a slow network the planner prefers groups of three, and does not know that their messages slow it further.
- **The simulator has no network that fills.** It would have shown neither the heartbeats' cost nor the proxies' collapse.
- **`missed_by` cannot see a network.** A frontend machine's slow tunnel is mostly called `slow_model`, and a full one between proxies and frontends `frontend_pause`. The advice for the first is wrong there.

## The proxies in turns with release 0.2
To tell a regression from noise we then played a fifth of `kestrel-everything-stalls` for 25 s, with 6 machines for the racks, 6 for the frontends and 5 for the proxies, of 4 cores each.
The order was fixed beforehand, and there were no violations ([rows](data/168-proxies-in-turns.jsonl)). Missed %, with the most CPU time that a frontend's or a proxy's machine lost.

| Seed | `b62e2ee` | `d8c89ed` |
|---|--:|--:|
| 16901 | 0.30 (28%) | 0.14 (16%) |
| 16902 | 0.92 (34%) | 0.20 (20%) |
| 16903 | 0.23 (22%) | 0.070 (20%) |

So there is no sign of a regression at that size. The old release had the noisier minutes, so it does not show a gain either.
