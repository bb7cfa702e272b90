# 1841. Why traffic left its zone

**The problem.** With real photos on a busy host, [35% of the bytes crossed zones](1680-zones-further-apart-and-with-photos.md), where the goal is 2%.

**The trace.** We ran that fleet on eight shared cores, with real JPEGs, an injected 26 ms, and servers that were patched to be bound late all the same. 13% to 31% crossed, and we logged the reason for each.
In the run of 13%, proxies sent 1,773 calls away from a frontend that was resting, 166 from one that lagged and 110 from one that was silent. The other zones then looked busy, and spilled 1,165 jobs.

One photo of the 250 was too large to decode in time, so each frontend refused a call every second or two. Each refusal within a second of the last rest doubled that rest, up to 4 s, however many answers lay between.
So did each of the refusals that follow one pause. We had suspected that health outranks zone, which was half of it.

## The changes
- **A proxy judges by the share of refusals.** Each answer takes a 32nd off the penalty, and refusals during a rest count once. A call stays in its zone through two short rests, and through three times the usual lag. A silence still moves it at once.
- **A frontend spills only for a lasting excess.** Seven one-core servers that are 55% busy often pass 70% by chance, and any share above zero let every job leave that found no free lane. The share now starts from -0.1.

These are simulated behind proxies, as missed % and in brackets the percent that crossed. CPUs are the 21 servers above, over eight seeds. Accelerators are `zones.toml` for 20 s, over two.

| | Before | The proxy's change | And from -0.05 | **-0.1** | -0.2 | No zones |
|---|--:|--:|--:|--:|--:|--:|
| CPUs | 0 (0.9) | 0 (0.9) | 0.001 (0.3) | 0.001 (0.3) | 0 (0.3) | 0 |
| CPUs, on machines that lose 5% | 0 (4.1) | 0.001 (2.8) | 0.001 (1.9) | 0 (1.8) | 0 (1.8) | |
| CPUs, one zone twice as busy | 0 (5.5) | 0 (5.5) | 0 (5.3) | 0 (5.3) | 0 (5.3) | |
| CPUs, one halved | 0.001 (5.7) | 0.002 (5.7) | 0.003 (4.6) | 0.001 (4.5) | 0.001 (4.5) | 0 |
| CPUs, one dark | 0.007 (8.4) | 0.008 (8.4) | 0.008 (7.4) | 0.009 (7.2) | 0.007 (7.1) | |
| Accelerators | 0 (0) | 0 (0) | 0.002 (0) | 0.002 (0) | 0.002 (0) | 0.001 |
| Accelerators, one twice as busy | 0.001 (7.6) | 0.001 (7.6) | 0.001 (7.6) | 0 (7.7) | 0.001 (7.6) | |
| Accelerators, one halved | 0.012 (4.5) | 0.010 (4.5) | 0.008 (4.4) | 0.011 (4.4) | 0.009 (4.4) | 0.003 |
| Accelerators, one dark | 0.101 (7.2) | 0.107 (7.1) | 0.106 (7.1) | 0.106 (7.1) | 0.106 (7.1) | |

With no zones, on noisy machines, the proxy's change took the misses from 0.017 to 0.015. A halved zone of accelerators still misses more than no zones do, as in [1502](1502-zones.md).

On the real processes above, the proxy's change alone took 13.1% to 2.8%, in one run each. Without the three largest photos, both changes took 3.5, 2.9 and 3.3 to 1.8, 3.1 and 2.1.
What is left is mostly backups that find no lane at home, and queries that have waited half of their slack. We let those go, since they would otherwise be at risk.

**A false lead.** The simulator first showed 20% crossing too, for another reason. Its receipts did not say how long a call had waited for a lane, so that wait passed for a slow round trip. Real frontends do say so.

## On a quiet machine
`benchmarks/photo_fleet.py` ran Lite2 on 21 one-core servers of a 32-core machine that lost no CPU, with a frontend and a proxy in each zone. Each cell is one run, as missed % and the percent that crossed.

| | Before (`10171c36`) | After (`c6dcd9ea`) | After, with no zones |
|---|--:|--:|--:|
| All is well | 0 (2.1) | 0 (2.9) | |
| A zone is dark for 15 s of 45 | 0.024 (7.4) | 0.034 (8.2) | |
| One zone is twice as busy | | 0 (4.6) | 0 |
| One zone's servers are halved | | 0.026 (5.1) | 0.013 |

The dark zone meets its goal of 0.05, and nothing was missed as it returned. The halved zone missed two queries against one. **The goal of 2% crossing is missed, and the changes show no gain here,** where no call is refused.
The two columns had different seeds, and the count includes the warm-up. [At full size](1843-kestrel-with-more-cores.md), on noisy machines, 3.6% crossed.
