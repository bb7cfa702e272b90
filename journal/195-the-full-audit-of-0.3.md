# The full audit of release 0.3

**Problem.** The audit had not been run at full size since [release 0.2](118-the-audit-again.md#the-third-full-run), and never on a quiet machine. So nobody could say whose fault [its late responses](163-late-at-the-proxies.md) were.

`python -m audit` was run once on `f4f3208`, a release build, with the seed that it drew, 1480042684. It had a virtual machine with 32 Xeon cores to itself for its twelve minutes, at a load average of about 23.
No check was changed before or afterwards. **It failed,** on lateness alone, and so did [a second run](#the-second-run) after the last fix.

| | |
|---|--:|
| Queries, and photos on top | 13,672,512 and 120,655 |
| Faults, not counting stalls | 510 |
| Deployments confirmed, none lost | 24 |
| Exact rows, none wrong | 11,365,751 |
| Reconstructions computed again, all matching | 297,777 |
| Multiple losses, none guessed | 84,157 |
| Outputs collected by receipt | 53,567 |
| Bad requests, each with its own reason | 10,648 |
| Backends lost to the two harmful inputs | 6 |
| Answered twice, unmarked, across versions or across tenants | 0 |
| Requests timed to 5 ms, of 1,340,935 | 1,278,104 |
| ... **too late** | **24** |
| Requests timed to a second, none too late | 62,831 |

Every other check in [the list](../audit/promises.md#what-is-checked) held. The busiest tap used 12% of a core, so this time the recorder kept up.

## The 24
All were refusals, by a frontend, of a request with a `timeout` of 5 ms. **None was at a proxy.** They followed nine wakings of a frontend, among 32 freezes of a frontend or a proxy.

Twenty-three had been sent during a freeze of 1.1 to 14 s, and were refused 10 to 33 ms after it ended. The other was sent 87 ms after a freeze, and was refused 7.5 ms late.

A frontend that wakes has seconds of requests to read and refuse on one thread. In all, 2,591 requests had expired at a frozen door and were refused. The 1,753 that have the kernel's timestamps came 8 ms after the waking at the median, and 33 ms at worst.
(We first counted 1,728, which left out [those with no timestamps](197-what-a-waking-frontend-does.md#the-backlog-is-larger-than-it-looked) and a few that the check files under other headings.)
The check allows a request its `timeout` and 5 ms of time awake, so only the shortest `timeout` shows this. The list says that such a backlog is no excuse, and we left that as it is.

## What was excused
| Late responses | | Of them at a proxy | Of them with an answer |
|---|--:|--:|--:|
| By less than 5 ms, which is allowed | 1,496 | 153 | 0 |
| The audit had frozen their door, and that time is taken off | 1,785 | 146 | 49 |
| The door's first thread waited for a core, or the machine paused | 6 | 2 | 0 |

Of the first row, 1,372 had a `timeout` of 5 ms. The last row's were 7.9 ms late at worst. So away from a freeze, no closely timed answer was late at all.

## A stale request that the check lets pass
Of those 49 answers, 48 were batches with `allow_partial`, sent before the freeze, in which some rows were refused.

The other was a gRPC call with a deadline of 300 ms, sent 219 ms into a freeze of 3.5 s. **It was answered `exact`, 206 ms after the waking and 3.2 s after its deadline.** The answer was right.
But [the first promise](../PROMISES.md#1-one-response) says that what is found after a pause counts from the pause's start, and that a frontend which wakes refuses what has run out of time.

We infer the cause from `crates/transport/src/socket.rs`, and did not reproduce it. A pause is remembered for two beats of 4 ms, which is less than the backlog takes, and a connection that is accepted after it counts as empty until then.
Such a connection's bytes get the stamp of its newest packet, which may be the client's acknowledgement of our settings.

## What we guessed wrong
The smaller runs had been late at the proxies, so we expected that again.

## The second run
`f7448d4` was meant to mend the stale request, and nothing was done about [the late refusals](197-what-a-waking-frontend-does.md). The same audit was then run once more, on `1a7aea1` and the same quiet machine,
with the seed that it drew, 1044270872. **It failed again, on lateness alone.**

| | |
|---|--:|
| Queries, and photos on top | 14,099,644 and 125,352 |
| Faults, not counting stalls | 508 |
| Deployments confirmed, none lost | 23 |
| Exact rows, none wrong | 11,758,549 |
| Reconstructions computed again, all matching | 311,346 |
| Multiple losses, none guessed | 85,414 |
| Outputs collected by receipt | 78,380 |
| Bad requests, each with its own reason | 11,236 |
| Backends lost to the two harmful inputs | 6 |
| Answered twice, unmarked, across versions or across tenants | 0 |
| Requests timed to 5 ms, of 1,392,213 | 1,326,769 |
| ... **too late** | **21** |
| ... late by less than 5 ms, all refusals | 2,109 |
| ... excused by a freeze | 1,714 |
| ... excused by a wait for a core or a pause, all refusals | 27 |
| Requests timed to a second, none too late | 65,444 |

**The 21 are like the 24.** All were refusals, by a frontend, of a request with a `timeout` of 5 ms. They followed nine wakings of a frontend, among 29 freezes of a frontend or a proxy.
Twenty had been sent during a freeze of 1.4 to 14 s, and were refused 11 to 27 ms after it ended, which is 6 to 22 ms late. The other was sent 120 ms after all six frontends woke together, and was refused 8.3 ms late.
The check files that one under "other", since it looks only 100 ms past a waking.

**No stale request was answered.** We looked in both records for every request that expired during a freeze, on whatever clock it has, and for gRPC calls that were refused unread with time left.

| | First run | Second run |
|---|--:|--:|
| Expired during a freeze, and refused | 2,591 | 2,535 |
| ... the timed ones, after the waking: median and worst | 8 and 33 ms | 10 and 35 ms |
| Sent before the freeze, and answered on waking with some rows refused | 54 | 34 |
| gRPC calls that were sent during a freeze and expired in it | 500 | 446 |
| ... **run and answered** | **1** | **0** |
| Timed gRPC calls sent in the 50 ms after a waking | 156 | 135 |
| ... **refused at once as `deadline`,** with nearly all their time left | **23** | **18** |

One in 500 is too rare for one run to show that the fix works. The evidence for that is [its own test](196-the-tests-changed-before-the-release.md#the-last-fix-and-the-last-changed-tests).

The last row is the price of counting from a pause's start: a fresh call that is read together with the backlog is taken to be as old. The last was sent 40 ms after the waking in the first run, and 37 ms in the second.
Two of the 18 were at a proxy. The audit accepts an early refusal, and the fix did not make them more common.
Of 479,000 timed gRPC calls that were sent later or away from any freeze, one was refused as having passed its deadline on the way in, 8 ms early, at a proxy that had lost 16 ms to waits and pauses.
Another 175 got "no answer was ready" with over 30 ms left, against 188 in the first run. We did not trace those.

## The drills
`python -m audit.drills` was run once after each audit, on the same build. **Both passed.**

| | First run | Second run |
|---|--:|--:|
| Seed | 600869871 | 1100259281 |
| Servers that each of the seven harmful inputs took, at first and in five minutes more | 3 and 4 | 3 and 4 |
| Of 2,000 good inputs, those not answered a minute after each of five faults healed | 0 | 0 |
| Messages on a frozen stream that were refused, of 60 | 60 | 60 |
| Wrong answers after a flipped bit, which [the limits](../PROMISES.md#2-marked-and-exact-means-exact) allow for 4 s | 71, for 0.7 s | 50, for 0.6 s |
| Wrong answers in any other drill | 0 | 0 |
| Answers rebuilt for want of room in the worst 5 s, under a limit of 5% | 4.1% | 4.1% |
