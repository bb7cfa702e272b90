# 4400. A quarter of Kestrel

## The question
On twelve machines the servers held, and frontends on starved machines did not ([3970](3970-twelve-machines.md)). Callers behind proxies on machines of their own should be able to leave such a frontend. One machine cannot show that: its nodes share one host's stolen time, and it has a twentieth of the cores.

So: at 30,000 JPEGs a second on 600 cores, where does the time go, and what is missed? A fleet a fifth of that size comes first, to find what a photo costs each kind of machine, and whether a busier machine loses more CPU.

After the second large run, a smaller question: do the new proxies refuse more than the old on real, starved callers? The simulator's stolen time is too unlike theirs to say.

## The result
**The goal of 0.1% is missed. Three seeds missed 2.2%, 2.7% and 2.6%, and 97% of that came while the caller's own machine stood still.** [4701](4701-the-earlier-pages-for-many-machines.md) has those figures, and [its rows](data/4400-kestrel-quarter.jsonl) have every run below with each machine's stolen time. No run broke a promise. Only the last three had inputs that were not repeated.

| Machines | Build | Servers, frontends, callers | Rate | Missed % | Stolen %: callers, frontends, servers | Lane, median ms |
|---|---|---|--:|--:|---|--:|
| Zen 3 | `db498c4a` | 11, 7, 7 | 1,800 | 6.2 | 9, 11, 6 | 21 |
| | | The same | 3,000 | 13 | 7, 11, 6 | 21 |
| | | 11, 4, 4 | 3,600 | 31 | 13, 8, 5 | 21 |
| Zen 5 | | 7, 9, 9 | 3,750 | 0.064 | 5, 7, 7 | 5.4 |
| | | The same | 4,700 | 3.2 | 6, 10, 12 | 6.0 |
| **Zen 5** | | **56, 36, 36** | **30,000** | **0.32** | 5, 9, 6 | 5.5 |
| **Zen 4** | `f246f37c` | 53, 60, 60 | **30,000** | **22** | 12, 21, 9 | 10.1 |
| **Zen 5** | `72101559` | 56, 36, 36 | **30,000** | **2.2, 2.7, 2.6** | 11 to 14, 10 to 13, 5 to 7 | 5.2 to 5.4 |

The smaller runs had only stalls. We could not choose the processor. [4401](4401-where-the-time-goes.md) and [4402](4402-where-the-time-goes-afterwards.md) split the time of the first and last large runs.

## Did the newer build make it worse?
It missed eight times as much as the older, on other machines, whose callers lost over twice as much CPU. The two did not run side by side at that size. On 26 machines they did, in turns, with an injected 6 ms in place of the model and 5,400 photos a second:

| Missed %, with the worst caller's stolen % | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| `db498c4a` | 0.96 (41) | 1.04 (47) | 0.59 (47) |
| `72101559` | 0.63 (52) | 0.13 (41) | 0.07 (29) |

So the newer one is probably no worse. One thing speaks against that: `socket` was 6% of the older build's misses at full size, and 26% of the newer's. Most of those are the proxy's own refusals, once it takes its starved machine for a full network. Whether they would have been in time is not known.

## The run on Zen 4
- **The fleet was overloaded.** A lane took nearly twice as long, so over nine tenths of the lanes were at work. Quiet callers missed 10%.
- **It found two faults.** With [one link](4051-one-link.md), a proxy's window shut sooner and stayed shut on a jittery path, and a caller that lost 55% missed 82%. Photos also went from one full server to the next, 1.45 copies of each ([4000](4000-where-a-busy-fleets-misses-come-from.md)). Both were changed before the last runs.
- **It is incomplete.** Three servers started too late to join, two callers' records could not be checked, and nine frontends' hosts' records were not collected.
- **An attempt before it never began.** Every host wrote the model's record again as it filled its own bundle store, and each write made the others retry, so 146 hosts took 46 s. A host now writes nothing that is unchanged, and 128 took 6 s.

## What we tried for the callers
- **Keeping their cores awake made it worse.** A machine that is 15% busy can show 25% stolen, so we took that for the cost of waking a halted core. With a spinner of the lowest priority on every core of the callers and frontends, misses went from 1.0% and 0.28% to 2.3% and 3.7%, and the servers lost more too. Our machines share hosts, so our own load is part of what is stolen.
- **Fewer cores did not help.** In the first large run, callers of two cores missed a quarter as much as those of four. In the run on Zen 4 those of one core were no better than those of two, and in the last runs the worst callers were of both sizes.
- **The lone gaps of 0.1 s** in 4401 were not traced further. The last runs sampled each core's stolen time, and nearly all misses follow it.

## What stands in the way
A photo crosses its caller's machine twice, through the client, the proxy and the tunnel. If that machine loses a core for 60 ms of 150, a sixth of its photos are missed, and no fleet can mend that. Only callers with CPU of their own, or one that hedges across machines, would show 0.1%.

Three things are the fleet's own:
1. **The proxy's refusals on a starved machine,** as above.
2. **A cold start.** The five seconds of warm-up go from nothing to the full rate at once, and are not counted. In them even quiet callers missed 2.9% under the older build, and 1.2% to 2.5% under the newer. That was not traced.
3. **The cores.** Servers were under 40% busy. We did not find how few would hold.

## For the whole of Kestrel
- 129 machines took two minutes to start and up to 50 s to get their files, at 11.5 core-hours a minute. Each run took 12 core-hours, and checking 2.7 million answers on the callers 16 more.
- Read the processor first, and size the fleet from its lanes: Lite2 took 5, 10 and 21 ms on Zen 5, 4 and 3.
- A frontend's machine needs 1.6 ms of CPU for a photo of 124 kB, and a caller's about 1. Two thirds of each is not tailcut's.
