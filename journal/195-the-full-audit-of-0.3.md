# The full audit of release 0.3

**Problem.** The audit had not been run at full size since [release 0.2](118-the-audit-again.md#the-third-full-run), and never on a quiet machine. So nobody could say whose fault [its late responses](163-late-at-the-proxies.md) were.

`python -m audit` was run once on `f4f3208`, a release build, with the seed that it drew, 1480042684. It had a virtual machine with 32 Xeon cores to itself for its twelve minutes, at a load average of about 23.
No check was changed before or afterwards. **It failed,** on lateness alone.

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

A frontend that wakes has seconds of requests to read and refuse on one thread. The 1,728 refusals of what had expired at a frozen door came 8 ms after the waking at the median, and 33 ms at worst.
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
