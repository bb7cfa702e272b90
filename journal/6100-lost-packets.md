# 6100. Lost packets

## The problem
With 1% of packets lost on every link, the fleet of `goals.py packet-loss` missed 7% to 21% on a Zen 3. On a Zen 5 it missed 0.7% to 5%, with Lite2 in floats at 560 photos a second and in int8 at 1,650. The goal is 0.5%.

## Where the misses came from
We logged each call's time from its proxy to its receipt, and each job's time to its server and back ([the patch](6100-trials.patch)). The round trip is 2 ms. These are ms, with Lite2 in floats.

| | Median | 90% | 99% | 99.9% | Over 20 ms |
|---|--:|--:|--:|--:|--:|
| To the frontend, before | 6.0 | 9.2 | 14 | 23 | 0.15% |
| After | 5.1 | 6.7 | 11 | 20 | 0.09% |
| To the server, before | 6.3 | 11.5 | 25 | 206 | 2.1% |
| After | 5.0 | 7.5 | 19 | 26 | 0.66% |
| At the server, before | 19 | 31 | 50 | 82 | |
| After | 17 | 29 | 40 | 83 | |

The first hop's rows leave out calls that were overtaken, and calls that never had a receipt. In int8 a link has three times the photos, and 1% of jobs took over 41 ms before and over 17 after.

**Our own pace was not the cause.** With floats, no miss in the two runs below had the cause `network`, and in int8 9 of 360 had. One run with the pace off missed 13.5%, but lost 7% of its CPU to the host, so it says nothing. The switch was on average 0.06 to 0.15 ms late in the runs that we use. A slow hop leaves a query less time to queue for a lane, and buys more redundant jobs, so most misses were put down to the servers.

## Two causes, both in TCP
1. **BBR takes a link that is often idle for a slow one.** A burst's delivery rate includes a round trip, so it settled at 35 to 45 MB/s, on a link with no cap. A photo then takes 3 ms to leave, and at 140 photos a second the link is nearly half full.
2. **A lost last packet, or a lost repeat, waits for the next message** or for 200 ms. The kernel sends few probes for it: 34 in a run with 319 lost repeats.

## One hop
Four links each carried 45 photos of 122 kB a second, each answered by one packet, through `bench`'s switch. All rows of a run played at once, on a busy machine. A cell with two figures has a run of 20 s and one of 40 s.

| | Median | 90% | 99% | 99.9% | Over 20 ms, % |
|---|--:|--:|--:|--:|--:|
| Before | 6.2, 6.4 | 10, 10 | 30, 38 | 73, 151 | 1.9, 2.0 |
| A least timeout of 8 ms | 6.1 | 9.1 | 22 | 34 | 1.3 |
| A receive window of 1 MB | 6.3 | 9.8 | 29 | 56 | 1.9 |
| BBR starts afresh every 100 ms | 5.5 | 15 | 34 | 174 | 1.9 |
| BBR starts afresh for each photo | 4.8 | 11 | 37 | 202 | 1.8 |
| **That, and the short timeout** | 4.9 | 13 | 21 | 35 | 1.1 |
| A byte follows every 3 ms until all is acknowledged | 6.3 | 9.6 | 33 | 204 | 1.6 |
| That, and a fresh BBR | 4.7, 4.7 | 6.5, 6.9 | 13, 12 | 171, 20 | 0.50, 0.09 |
| All four | 4.6 | 6.4 | 11 | 20 | 0.10 |

## The fleet
A run lasted 9 or 10 s. The share of CPU that the host took is in brackets, and matters about as much as any change. In floats, the runs with 2.4, 0.59 and 0.07 had the pace off, and a trial that restarted BBR for any photo 20 ms after the last restart.

| Missed % | Floats | int8 |
|---|--:|--:|
| Before | 2.2 (1.0), 5.2 (2.3) | 2.2 (0.4) |
| The short timeout alone | 2.4 (2.1) | 3.6 (2.2) |
| A fresh BBR alone | 0.59 (2.7) | 0.36 (3.1) |
| That, and a ping for each server that misses an alarm | 0.72 (2.5) | |
| **A fresh BBR and the short timeout** | 0.07 (0.4), 0.12 (1.1) | 1.2 (0.1) |

The last run in int8 missed nothing for nine seconds. Then the cores of the load, the proxies and the switch stood still for 80 ms, and two frontends [learnt a false rate](bugs/6102-a-trickle-taught-a-frontend-a-low-rate.md).

### With all changes
These also have [6101](6101-a-proxy-on-a-full-link.md)'s, on seeds that were not tuned on, in runs of 10 to 14 s. The first two of each row in floats ran in turns. The last two of each "after" have that day's changes to the scheduler too.

| Missed % (CPU taken by the host, %) | Before | After |
|---|--:|--:|
| Floats | 0.68 (0.3), 1.9 (2.2) | 0.10 (0.5), 0.34 (0.9), **0.77 (2.3), 7.4 (7.4)** |
| int8 | 2.2 (0.4) | **5.6 (6.9), 2.2 (4.1),** 0.025 (1.5), 0.005 (0.3) |
| Floats, with no loss | 3.4 (2.0) | 0.07 (0.4) |

**The goal is met in each of these runs in which the host took under 2%, and in no other.** The load, the proxies and the switch share six cores, and in the three worst runs the load generator itself was 4 to 11 ms late. In floats such a host also makes the servers over 80% busy. The row with no loss shows that noise, and is no gain of ours.

### A frontend's capped link
Five servers of one lane had 235 photos a second in floats, or 690 in int8, for 6 to 12 s. Each pair has one seed, before and after. The first two pairs of each row in floats have only the changes to TCP.

| Missed % | At 0.75 to 0.85 of the link | At 1.7 to 2 |
|---|--:|--:|
| Floats | 2.3 to 2.8, 8.6 to 5.9, 2.0 to 2.3, 1.7 to 2.1 | 39 to 41, 60 to 54, 47 to 48, 50 to 54 |
| int8 | 0 to 0 | 59 to 47 |

The means are no worse, but in floats three pairs of four are a little worse at each load. In the last flooded pair most of that was in the two seconds after the cap.

## What was chosen
**BBR starts afresh before a write of 16 KiB or more, if less than that is unacknowledged.** A link that is full never catches up, so it keeps BBR's rate, and the restart every eight seconds. It costs four system calls for each photo on each hop.

**Links ask for a least timeout of 5 ms,** which the kernel rounds up to its ticks. [4052](4052-packet-loss.md) found no gain in that, and we find none without the first change. It needs Linux 6.15, and an earlier kernel gets the row "A fresh BBR alone".

A short timeout could repeat packets that are only late. With no loss and a mean jitter of 1 or 4 ms, one hop had no timeout and repeated under 0.01% of its bytes. A machine that stands still for over 8 ms should cost each busy link a repeated packet or two, which we did not measure.

## Not built
- **The bytes that follow.** They halve a hop's slowest 1% again, and on any kernel. They need a frame that means nothing in both protocols, and a timer after each write. The goal was met without them on a quiet host, and they are the next step for kernels before 6.15.
- **A link that takes a job only while its socket has little unsent,** in place of the pace. A fresh BBR hands a photo to the network at once, so a full link's queue stands in the switch, where the socket does not show it. A low-water mark of 16 KiB gained a proxy nothing on a flooded link: 78% were missed, against 75%.

## What is left
- A kernel with no BBR still collapses under loss. We did not run it again.
- Servers get 142 to 147 kB for each photo, against 132 with no loss, and proxies move 3% of their calls.
- A frontend on a link that is four fifths full misses 2% to 3% with a model of 15 ms, as [3832](3832-pacing-a-full-link.md) found, against a goal of 1%. A photo takes 3.4 ms on that link, so a queue of ten is all of its slack. Nearly all of those misses are refusals for the `network`.
