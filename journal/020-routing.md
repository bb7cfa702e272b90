# Routing: small subsets, our own jobs first, and servers that say no

*How a frontend's servers are chosen from the ring was replaced by [73](073-dealing-the-ring-in-laps.md).*

All figures here are simulated, and are means of two or three seeds.

## The problem

A query has 15 ms to spare. A queue can use that up as surely as a stall, and each server is shared
by several frontends that cannot see each other.

## Which servers: a ring

Servers stand on a ring with racks interleaved, and each frontend keeps to the nearest. Random
subsets would have left about 1.4% of Kestrel's servers with no frontend (by arithmetic: a Poisson
mean of 4.3); the ring gives each four or five. A subset grows with its frontend's peak load, and
reaches past servers that are down. The question was its least size:

| least size | `storm` missed | `uneven` missed (worst frontend) | pulses a query, `slice` |
|--:|--:|--:|--:|
| 8 | 0.026% | 0.028% (0.25%) | 0.33 |
| 10 | 0.022% | 0.0075% (0.068%) | 0.48 |
| 12 | 0.015% | 0.0037% (0.050%) | 0.67 |
| **16** | 0.017% | 0.0016% (0.015%) | 1.02 |
| 30 | 0.015% | 0.0007% (0.011%) | 1.86 |

Small subsets are cheap to watch, but a quiet frontend beside a hot one has nowhere to put an album.
Past 16 the gain is small and the messages are not.

## Which of them: what we guessed wrong

Every message from a server carries its load, and we expected that to beat counting our own jobs.
The first version (`f2b72a7`) added the two, and let old reports fade so that a once-full server
would be tried again. But a frozen server sends no reports, so it faded until it looked like the
emptiest in the fleet. `plain` missed 0.69%, where Envoy's simple least-request had missed 0.25%.

| a server's cost | `plain`, `slice` | `auto`, `slice`: reconstructed | `auto`, `uneven`: missed |
|---|--:|--:|--:|
| Own jobs + reports that fade | 0.69% | 1.03% | 0.026% |
| ... that do not fade while it owes us an answer | 0.35% | 0.70% | 0.012% |
| **... and own jobs count four times** | 0.28% | 0.33% | 0.008% |
| ... eleven times | 0.28% | 0.31% | 0.009% |
| Own jobs alone | 0.30% | 0.33% | 0.014% |

Our own count is never stale, and it piles up on a server that has stalled. Reports still help when
frontends are uneven. This was fixed before the baseline, so that `plain` is no straw man.

## Avoiding the guess: the server knows

No estimate is as good as the server's own view of its lanes. So a job says how long it will queue
(a fifth of its slack), and a server that cannot start it by then says so at once. The frontend
moves the job on, which costs a round trip and no work. On `slice` this happens to about one job in
200. With a patience of a fifth of the *service time* instead, `fast-model` bounced two jobs in five
to gain 2 ms at p99 that nobody had asked for, so patience follows the slack.

## Servers of different sizes

We first ranked servers by how full they would be *with* the new job. In an idle fleet that always
favours the one with the most lanes, so a smaller server that joined never got a query. No workload
has mixed sizes; a test found it, when run on fewer cores than usual. They are now ranked as they stand.

## Racks

A group's jobs go to different servers, on different racks. The rack rule gives way in three cases:
there are too few racks, the other racks' servers are under suspicion, or they are so full that the
job would be late. A shared rack is a small risk, and those are certainties.

## What was kept

*Added later.* Neither the seeds nor the rows of these tables were kept. Of the losers only the fading reports have a commit
(`f2b72a7`, with a simulator from `d464444`; `79a457c` replaced it). The others were never committed.

[Simulated again](123-replaying-the-first-choices.md) with seeds 12201 to 12203, whose means follow:

| a server's cost | `plain`, `slice` | `auto`, `slice`: reconstructed | `auto`, `uneven`: missed |
|---|--:|--:|--:|
| Reports that fade (`d464444`) | 0.68% | 1.03% | 0.022% |
| They do not fade while it owes us an answer | 0.38% | 0.76% | 0.009% |
| **Own jobs count four times** (`79a457c`) | 0.31% | 0.36% | 0.006% |
| Eleven times | 0.30% | 0.34% | 0.007% |

| least size, at `ec8f750` | 8 | 12 | **16** | 30 |
|---|--:|--:|--:|--:|
| `storm` missed | 0.020% | 0.016% | 0.019% | 0.049% |
| `uneven` missed | 0.0010% | 0.0008% | 0.0010% | 0.0015% |

The costs come out as they did. **The sizes do not:** on the code that was committed, 8 is as good as 16 and 30 is worse. The first
table was probably made on earlier code, with a heartbeat for each slack, where this code shares a fixed rate among its servers.
