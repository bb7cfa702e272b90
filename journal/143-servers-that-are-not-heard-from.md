# One-core servers: the one that is not heard from, and a burst's smaller jobs

It replaces "The limit of 5%" and the margin of a fifth in [141](141-a-smaller-job-in-its-place.md).

**Problem.** `uploads` missed 0.27% to 0.67% on real processes, and 0.022% in the simulator, so the simulator could not guide us. Its workload had the
demo's parity sizes and no time for decoding. We gave it Lite2's bundle, a 26 ms model with a spread of 0.15, and a 55 ms deadline in place of decoding's share.
Call that `up`. It missed 0.088%, or 0.40% with a 2 ms round trip, mostly for want of room, as the real runs did. Yet servers were idle a fifth of the time.

All figures here are simulated, from seed 601 on, and are missed %. [Journal 147](147-real-jpegs-and-the-simulator.md) has real processes.
`b9519e8` has every option below behind a variable.

## A server that says nothing
A server writes to a frontend only while it has one of that frontend's jobs. On one lane it often has none. If its last report said that
another frontend's job would end at some time, and that time had passed, we took the job to be overrunning, and the lane to be taken for as long again.
So the servers most likely to be idle looked the worst.

| | `up` | `small-pods` | |
|---|--:|--:|---|
| As it was, with the limit below mended | 0.052 | 0.0053 | |
| Old news fades within two turns | 0.031 | | `small-pods` rebuilt 1.07%, where it had 0.70% |
| A server tells its frontends when it falls idle | 0.027 | 0.010 to 0.015 | More jobs are sent, presumably as all of them go there at once |
| Take it to be free, less a toll of 0.3 of a turn if others use it | 0.020 | 0.0037 | |
| ... 0.6 | 0.025 | 0.0070 | |
| ... 1.2 | 0.033 | 0.013 | |

We expected the server's own word to win, as we had in 141. It loses again where many frontends share a server. The toll is now 0.4, times the share
of that server's reports that showed other frontends' jobs. A job overruns only if we would have heard of its end.

Our first toll never faded, and took `crowded` from 0.132 to 0.157. It now applies only while the last lane may be taken, and `crowded` misses 0.125.

## The limit of 5%
The bucket held one second's worth, and a burst on 20 lanes empties that. A sliding window lets a burst use all of five seconds' worth, which took `up` from 0.088 to 0.052.
In lasting overload the window would be spent in its first moment, every five seconds, so while servers stay saturated the share must hold over one second too.
That has to go by the smoothed load, since a burst saturates servers as well.

## The margin of a fifth is gone
A query had a smaller job once its wait came within a fifth of its slack. Without that margin `up` went from 0.052 to 0.038, since fewer of the allowed smaller jobs
are wasted. `surge` with no limit pays for it: 0.019 became 0.04. Waiting past the safe start by 0.3 or 0.6 of the slack took `surge` to 1.0 and 7.3.

## Together
| | before, missed and rebuilt % | after |
|---|---|---|
| `up` | 0.088, 3.1 | 0.026, 2.7 |
| `up`, with a 2 ms round trip | 0.40 | 0.16 |
| `small-pods` | 0.0053, 0.70 | 0.0036, 0.53 |
| `busy` | 0.0023 | 0.0023 |
| `surge`, no limit | 0.019 | 0.042 |

`resend` misses about 0.4% of such a workload.

## Found on the way
- **A large photo was refused though a smaller job would have been in time.** The frontend kept the model's whole time for it. It now keeps the smaller job's, unless the client wants only exact answers.
- **`coded` missed about 5% of `batches`,** where release 0.2 missed 0.014%. Since 141 a parity job went ahead of the queries, and on such a server it takes a whole batch's turn.
  It now waits its turn there, and `coded` misses 0.0024%. We had rerun `auto` alone after that change.

## More rules judged
As in [142](142-a-smaller-core.md#each-rule-judged), on 96 random workloads from seed 20000: the geometric mean of misses without the rule over misses with it.

| Removed | | Kept | |
|---|--:|---|--:|
| Each parity size's own distribution of times | 0.99 | The toll for making a batch larger | 1.17 |
| ... and its own time with queueing | 0.97 | Sending at once what nearly every query would get | 1.05 |
| Discounting crowding where batches are small | 1.01 | Preferring servers that were just heard from | 1.04 |

No gamble on a long queue in lasting overload stays too: without it `surge` misses 12.6 for 10.1, and `overload` 36.0 for 32.8.
A smaller job's output is now an ordinary group of one, where it was built anew in three places, and a task that has lost a job or its parity has one rule, `try_again`, where it had three.
