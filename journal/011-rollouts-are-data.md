# A rollout is data, and frontends drive it

*How a finished rollout is undone was replaced by [152](152-going-back-and-going-ahead.md).*

**The problem.** Whatever drives a rollout can be killed at any step, or run twice, and Kestrel ships at peak.

## Who drives
A model is one key, and a rollout is a field in it. The next state is a pure function of that key, the nodes' reports and how
long the caller has waited, and is stored by compare-and-swap. So drivers need no election: the first three frontends by name do
it, and so does a `tailcut rollout` that is waiting. The command alone would not survive a closed laptop, and all 200 frontends
would each read 950 reports five times a second. No time is stored, so skewed clocks do not matter.

Three traps, each now a test in `crates/fleet/src/rollout/tests.rs`:
- "Every registered server has loaded it" is true of a fleet whose leases have all lapsed. A rollout remembers how many servers
  there were, and needs more than half of them.
- A rollback that swaps the current and previous versions rolls *forward* when it is run twice.
- A failure reported during an earlier try would stop the next one, after the repair. Reports name the state they answer.

A frontend that is cut off never confirms that it has switched. We do not wait for it. Servers keep a version for as long as it
gets jobs, so that frontend goes on answering, truly marked.

## Loading at peak: I guessed wrong
Loading is on its own thread, and I expected a low priority to be enough. But `rollout.toml`'s fleet (60 servers, 9,600 queries/s,
8 cores, no faults) missed queries in the very second that the rollout began. Queries missed in a 4 s run, seeds 31 to 36:

| | | in all |
|---|---|--:|
| All load at once | 3, 47, 459, 33, 2, 486 | 1,030 |
| ... at nice 10 | 13, 0, 5, 46, 0, 0 | 64 |
| **Each begins at random within 2 s** | 0, 0, 0, 0, 0, 0 | 0 |

Priority was not even reliably better: in an earlier set of runs it missed 48, 248, 0, 0, 223 and 8 in that second, against 6, 0
and 0 without. Loading everywhere at once is a correlated fault of our own making, and parity covers only independent ones.
Spreading it costs a rollout 2 s. The servers share cores here, so the effect is likely smaller on separate machines. The low
priority was removed in 2a279ba.

## The canary comes in runs
Groups keep to one version. At 10% of a frontend's 600 queries a second, canary queries come too far apart to fill one.
Inferences per query, over 12 s of which 10 were canary, seeds 21 to 23:

| | |
|---|---|
| Every tenth query | 1.288, 1.287, 1.288 |
| **Runs of k queries** | 1.251, 1.251, 1.251 |

The first is over the 25% of spare capacity. It was removed in e4298ec.
