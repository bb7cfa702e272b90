# 6001. Lanes that went to waste

## The problem
Small, busy fleets missed their goals with slow servers, in a surge and during restarts. [4000](4000-where-a-busy-fleets-misses-come-from.md) had found tuning to be on a plateau. So we logged every job with what its frontend knew of each queue, and added up what each lane had run. [The patch](6001-candidates.patch) applies to `094d4f8f`, and has that log and a switch for most rows below.

All figures here are simulations of the goals' own fleets, with a model of 15 ms and a sigma of 0.25, unless they say *quick*, which is 5.5 ms. They are means of four to sixteen seeds, and we tuned on them. [6050](6050-the-goals-for-speed.md) has real processes.

## What was wrong
1. **A slow server was probed while it answered queries.** Each frontend sent it a spare copy five times a second, whenever it had no job there. With two of five servers slow, checks took 0.51 of the 4.2 lanes at work, where spot checks need 0.1. An answer now puts the next probe off.
2. **A new frontend copied every query.** Until its first review, 100 ms on, it took its servers for idle accelerators. It now reads their reports before its first query.
3. **A surge was no overload for two seconds.** Until then each query was tried on server after server, in every zone. It now counts at once if a lone tenant has about a quarter of its queries refused. In an overload, a job leaves its zone only for a free lane.
4. **The smaller jobs for a restart ended after two seconds,** because the servers that were left counted as overloaded. [4561](4561-smaller-jobs-for-a-restart.md) had found that harmless, with a slow model. The ceiling of 5% over half a minute still holds.
5. **A quick model's job waited in its zone for six times its length.** That is now one and a half times, between a quarter and three quarters of its spare time.
6. **A slow server's queue counted as if it were as sure as any.**

| Change, by itself | Point | Before | After |
|---|---|--:|--:|
| 1 | Two of five slow: missed % | 3.1 | 2.1 |
| 2 | A fleet's first second at 80% busy: missed %; jobs a query | 1.6; 1.34 | 0.18; 1.13 |
| 3, at once | The first two seconds at four times the full rate: exact answers, of about 1,550 | 1,384 | 1,474 |
| 3, in its zone | Twice the full rate: bytes that cross zones, %; jobs a query | 17; 0.63 | 3.7; 0.54 |
| 4 | Quick, 82% busy, a server away for 2.5 s in 10: missed %; the worst second | 0.16; 1.8 | 0.046; 0.4 |
| 5 | Quick, 83% busy, 2% stolen: missed %; cross % | 0.005; 0.5 | 0.004; **1.2** |
| 5 | Quick, 86% busy: the slowest 0.1%, ms | 36 | 28 |
| 6 | Two of five slow, after 1: missed % | 1.80 | 1.68 |

Change 5 costs bytes. During restarts of a quick model's fleet, 7.7% cross zones where 3.3% did.
On four new seeds, 1 to 3, 5 and 6 together took the slow servers from 3.5% to 2.1%. Fleets with no slow server stayed within the noise, at eighteen points from 50% to 90% busy.

## What failed
- **Keeping a flooded zone's jobs at home whatever the others had.** That was our first form of change 3. After a restart, a zone with one server refused queries beside idle zones, and its own refusals kept it flooded. Leaving for a queue of half the length let 9.9% cross, and of a quarter 4.6%.
- **A surge that counts at once among several tenants.** A small tenant missed 74 queries in 96 seeds, against 44, and failed `tenants.rs`. **The cause is older, and is not mended.** A frontend that refuses joins only short queues, so one that does not yet refuse takes all the lanes that it wants. At the first, the flood is then served no more than the small tenant, which so loses its head start.
- **Stretching a job's odds by a slow server's lag,** in place of shifting them: 1.86 against 1.85.
- **Backups that may queue:** 1.85 against 1.86. **Half the depth:** 2.1. **Giving up later:** 1.86.
- **Probing only a server with a free lane,** or a third as often: 2.0 and 1.85. The second would triple the time to take a server back.
- **Staying at home for 1.2 safe waits** at 85% busy missed 0.029% against 0.039%, and 5.1% crossed against 3.6%.

## What stands in the way of 0.6% on slow servers
[One shared queue](6001-ideal-queue.py), which chooses each job and its size as a lane comes free, misses about 1% on those servers, and 0.7% to 0.8% if slow lanes take the newest query. With a sigma of 0.12 it misses 0.5% to 0.7%. So with a model of 15 ms the goal is at or beyond what a central queue gives.

Of the 1.7% that we miss, two fifths are refusals for want of room, most once the allowance of smaller jobs is spent. The rest are jobs that ran or queued for too long, most of them on a slow server. Their frontend cannot tell such a job from the many that end just in time.

## Tests
`lab/sim/tests/busy_cores.rs` has one for each of 1 to 5, and one for the flooded zone. Each failed on the code before its change. Change 6 has none.
