# Catching a server that is sometimes wrong

*Replaced by [150](150-a-server-judges-itself.md). This entry's `benchmarks/liar.py` is in commit `b62e2ee`.*

**Problem.** An outside audit had a backend cross its responses, and another be wrong on 2% of requests.
[Probes](056-trusting-a-backend.md) did not stop either: a backend that is out of service has no load, so it passes them, and
comes back. With our own stand-in, release 0.1 gave 82 wrong `exact` answers of 200.

**Crossed responses** are now caught by an id, before any client sees one. A backend that is wrong only
at times is no longer let back in. Swapped weights still are, once they are put right, because they fail
steadily.

**Plausible wrong numbers** can only be found by running a query twice.

| Who is the liar? | |
|---|---|
| Whoever two others outvote | Ejects every server of the rarer processor: 8-bit kernels differ between them. |
| Whoever is off by a great deal | Misses a modest error, and a near tie can move a probability a long way. |
| **Whoever is outvoted, and then contradicts itself** | Holds on any mix of processors, for one more job. A steady error must be gross, and seen twice. |

| Who leaves it out? | |
|---|---|
| Each frontend for itself | Safe, but each of its frontends must catch it alone, with a share of the checks. |
| **The first to catch it tells the server** | It leaves the whole fleet, and says so in `status`. No frontend does that while an eighth of its servers are out. |

We reasoned these out, and built only the chosen rows. `crates/core/tests/frontend/crosscheck.rs` plays
the odd processor and the unsteady model.

## How long it takes

One job in 1,000 is checked and involves two servers, so a liar should give 500 wrong answers on
average, at any rate of lying. `benchmarks/liar.py` has five real servers, no copies, and a liar that
knows the probes. On a shared machine:

| Wrong on | Seed | Its jobs | Wrong answers | Seconds |
|--:|--:|--:|--:|--:|
| 2% | 8101 | 18,016 | 371 | 61 |
| | 8102 | 7,006 | 158 | 23 |
| | 8103 | 8,427 | 179 | 30 |
| | 8104 | 32,059 | 650 | 110 |
| | 8105 | 21,818 | 438 | 70 |
| | 8106 | 27,634 | 543 | 82 |
| 20% | 8107 | 6,398 | 1,271 | 22 |
| | 8108 | 2,418 | 477 | 9 |
| | 8109 | 5,996 | 1,158 | 23 |
| | 8110 | 3,208 | 632 | 10 |
| | 8111 | 1,411 | 256 | 4 |

The mean is 558, and no honest server was ejected. Copies and probes of slow servers are compared for
nothing, and shorten that.

**Not tried.** A group whose reconstruction disagrees with an exact output is a free hint of where to
spend a check. With 95% agreement it could find a liar ten times sooner.
