# The sweep

*This entry's `benchmarks/sweep.py` is in commit `bdabc1f`.*

**The problem.** Every workload but one has a 32 ms model, which is where parity looks best. To say where it does not win, and
to check that `auto` knows, we simulate seven model speeds, three loads and four kinds of stall under all seven policies.
[The page of release 0.1](026-where-parity-won-in-release-0.1.md) has the results.

**Choices.**
- Lanes grow with inference time. With ten lanes throughout, a 3 ms model would get through its queries in seconds and meet
  almost no stalls.
- There is a second chart that counts wrong labels. On `missed` alone, guessing always looks like a win.
- All policies on 30 servers get the same seed, and so the same stalls. Misses come in clumps, so small leads are not marked.

**What the first pass found** (ec8f750, 300,000 queries a point, usual stalls, simulated):

| | first pass | now (bbc6d13) |
|---|--:|--:|
| 26 ms, 65% load: not good, `auto` / `resend` | 0.023% / 0.008% | 0.006% / 0.010% |
| 32 ms, 85% load: missed by `hedge` | 1.00% | 0.26% |

The first row is a place where `auto` was the worse choice though it missed less. Between the passes the demo's code went from
81% to 95% agreement, which accounts for most of the change: with a weak parity model, parity turns on too early. The second
was an unfair rival, whose copies made queues that cost more than they saved. It now stops copying sooner (f2a3436), which
costs it something at half load: 0.020% at 32 ms, from 0.003%. With that earlier tuning it would beat `auto` on right answers
at 50% load up to 38 ms, without aborting.

**What we guessed wrong.** That aborting would let hedging catch up everywhere. It does at half load. At 65% and 38 ms it still
misses 0.11% against `auto`'s 0.0035%, since a copy sent early enough to help runs for most of its length before it is aborted.
