# 7000. Whoever holds most gives way

## The problem
A small tenant had a head start in the backlog of at most eight inferences, and a flood's jobs had their priority lowered by one. Both were relative to things that a client chooses, its deadline and its priority, and both needed the flood to be at the same frontend and to be refused there. [The bug's entry](bugs/7001-a-flood-shut-out-a-small-tenant.md) has the figures.

## The design
- **A tenant's size is the lanes that its jobs hold,** as one frontend sees them: a mean over half a second, a quarter of those held now, and a half to begin with, or 0.3 in a surge. It needs no estimate of a job's length, and no refusal.
- **The backlog has a queue for each tenant,** and the smallest tenant goes first. So a queue's limit refuses only its own tenant.
- **Each job carries its tenant's size, and each report of a full server names its largest tenant.** Servers count nothing. A job that no server has room for *displaces* a tenant of twice its size: it goes ahead of those jobs, and on cores it stops one if it would wait for over a quarter of its time.
- **Only the largest tenant is shed.**

## What was tried
All figures are simulations of five lanes and two frontends, with a model of 18 ms and six seeds. We tuned on them.

| Option | Result |
|---|---|
| Have a flood's jobs yield at servers, as those of a tenant with crashes do | Not built. Reports leave yielding jobs out, so the flood's own frontend would take the servers for idle. |
| Sizes in lane time, charged as each job leaves, over a second | A flood took half a second to look large, and the small tenant missed 0.8% of a run for it. With lanes held it missed at most 0.02%. |
| Always pass a larger tenant | Ten equal tenants at 75% missed 0.35% to 0.75%, against 0.11%. A few jobs made one twice another's size. A half to begin with, and displacing only as a last resort, gave 0.14%. |
| Displace at one safe wait, or one and a quarter | Tenants of 65% and 10% missed 0.27% and 0.22% together. At one and a half they miss 0.16%, and before the change 0.15%. |
| Shed all tenants alike | Floods of 0.9 and 3 times the fleet got 38% and 59%. Shedding only the largest gives 46% and 52%. |
| Choose the largest by its size of the moment | Beside six floods the small tenant missed 0.6%, since most of them were not shed at any one time. By their means it misses 0.05%. |
| Begin with 0.125 or 0.5 in a surge | The first gave a hasty flood 41% beside a patient one's 57%. The second missed 0.13% beside three floods. |
| Never send a hopeless background job to a busy server | It freed a small tenant's background work, and cost a lone background flood a seventh of its answers. It now applies only where two tenants have such work. |

## Wrong guesses
- Misses beside long jobs looked like checks that could not be stopped, and some were. Most came from a rejected job that its frontend counted as still on its way, so that each server seemed to have no job left to stop.
- Misses at a low priority came from checks, which passed such a query. A check now passes no query.
- A version that was not yet timed took any queue, and a flood at another frontend kept it from ever being timed.

## Cost
None of this was measured with a real model. Five bytes in each job, and 21 in a full server's report, from version 8 of the wire. A priority no longer takes a job past a smaller tenant's. A flood of jobs that are twenty times as long as the small tenant's uses 55% to 77% of the lanes for its answers, where it used 65% to 93%, since stopped jobs are lost.
