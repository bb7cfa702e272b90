# 547. Whole copies kept a fleet late long after its overload

**How it showed.** Seed 820124 of `random_faults.rs` had [spells of missing a third](463-two-loosened-tests-of-the-simulator.md) under `coded`, for half a minute after its overload.

**The cause.** Its groups had one member, and the size for one had never been timed, so it was taken to cost more than a query. Each query got a whole copy instead.
That doubled the load on servers that slow down as they fill, which left no time for a group to fill. The size's turn for a trial came last of nine, after 4,608 queries, and ended the spell at once.

**The fix.** Once 64 more queries have had a whole copy than have not, the quickest size for one is tried out of turn. That also mends a size that had one bad time.
Of 60 runs of that fleet, 25 had a spell and now none does, and their misses fell from 10% to 5%.

Seed 820700 is no outage. Its model takes 48 ms of 60 behind a slow network, and over 200 s it missed 32% with its faults and 35% without. The check compares only 420 queries.
With this fix and [the next](553-smaller-jobs-that-could-not-be-used.md), it misses 25 to 30% from 10 s to 40 s, as before, and passes the check. `plain` misses 25% there.

After both, 2,000 fresh seeds were played with each client. No promise was broken, and three runs failed the check of recovery, all with a 40 ms model on crowded or batching servers.
6100304 and 6101076 go on to miss as much with no faults: 20% and 8%. So does the fleet of 6100571, over 60 runs through proxies: 20% either way.
But that seed's own run misses a third for 15 s after its load rises, and then half as much. This fix does not change that, and [its cause is another](760-a-slow-network-kept-a-model-untimed.md).

**The test.** `lab/sim/tests/recovery.rs` failed before, on five of its seeds at least.
