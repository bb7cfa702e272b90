# 4401. Where the time goes

## The run
Clients sent 30,000 JPEGs a second for 30 s, through Lite2 in int8 with a deadline of 60 ms. **That is a quarter of Kestrel, and not its full size.** The whole is to run only once, after a quarter has held, and its machines take about 160 core-hours just to start.

There were 56 servers of 8 cores and seven lanes, 36 frontends of 4 cores, and 36 callers with a proxy each, all on virtual machines of their own (Zen 5). Servers froze 1% of the time, one was cut off, and four were killed with a frontend. The 250 photos were repeated, and there was no TLS. The nodes were those of `db498c4a`. [4400](4400-a-quarter-of-kestrel.md) has the other runs.

**It missed 0.317% of 896,964 photos, against a goal of 0.1%,** rebuilt 0.02%, and gave no wrong answer.

## Beside the limit

| | Measured | Limit | Ratio | How the limit was counted |
|---|--:|--:|--:|---|
| A typical photo, ms | 16.5 | 10.3 | 1.6 | Two hops and a lane |
| Its slowest 1%, ms | 43.7 | 17.7 | 2.5 | The same, with each hop's slowest 1% |
| A hop, ms | 4.7 | 3.7 | 1.3 | 124 kB out and 4 kB back over bare TCP, between such machines at rest. Its slowest 1% took 7.4. |
| A lane, ms | 5.5 | 2.9 | 1.9 | 2.2 for the multiplications at the core's peak, and 0.7 to decode, which is our decoder's time and no true limit |
| The fleet's cores | 596 | 87 | 6.9 | That lane at this rate, with nothing idle and a free network |

## Each phase of a photo
One query in 25 was traced, and these are the 35,535 exact answers among them. No two clocks are compared, so a hop counts both ways.

| ms | Median | 90% | 99% | Last | Mean of the quickest 90% | Mean of the slowest 1% | Their longest phase |
|---|--:|--:|--:|--:|--:|--:|--:|
| The caller is late to send | 0.1 | 0.3 | 1.7 | 20.5 | 0.2 | 1.3 | 0% |
| Through the proxy to the frontend, and back | 4.8 | 9.4 | 23.6 | 50.5 | 5.1 | **22.9** | **71%** |
| Held at the frontend | 0.0 | 0.0 | 0.0 | 35.0 | 0.0 | 0.1 | 0% |
| An earlier job that failed | 0.0 | 0.0 | 0.0 | 32.4 | 0.0 | 2.5 | 9% |
| To the server, and back | 4.6 | 9.0 | 15.3 | 92.4 | 4.9 | 13.3 | 19% |
| In its queue | 0.0 | 1.5 | 6.3 | 16.2 | 0.4 | 0.8 | 0% |
| Decoding and the model | 5.5 | 8.2 | 12.3 | 26.7 | 5.9 | 7.0 | 1% |
| **All, of every query** | 16.5 | 25.3 | 43.7 | missed | | | |

So the quickest 90% spend 36% of their time computing, 61% being sent, and 3% waiting. Nothing on the path uses a disk. The long tail is 18 ms from 90% to 99%, and most of it is the first hop.

## The machines

| % of their cores' time | tailcut | The tunnel, and the load itself | Stolen | Idle | Stolen: median, 90%, worst |
|---|--:|--:|--:|--:|--:|
| Callers | 7.8 | 18.5 | 5.1 | 68.6 | 2, 17, 29 |
| Frontends | 10.9 | 25.7 | 8.5 | 54.9 | 7, 19, 33 |
| Servers | 39.9 | 5.3 | 5.8 | 49.0 | 4, 17, 31 |

A photo costs a server 5.9 ms of CPU, a frontend 0.52 and a proxy 0.26. These machines' network is a tunnel in user space, which costs a frontend's machine 1.2 ms more. Idle cores wait for photos, and are the slack for stalls and failures.

## Why the last were last

| Misses | Number | Why |
|---|--:|---|
| Two callers that lost 18% and 29% of their CPU | 1,776 | A slower machine. The proxy shares it, and most responses were late on arrival. |
| Lone gaps of about 0.1 s, on ten other callers | About 700 | The clients went on sending, and the proxy did not even refuse. Probably one core of that machine stood still, which shows as under 1% stolen. |
| The rest | About 370 | Mostly short pauses, on callers that lost 10% to 22%. |
| Of all those, put down to servers or their links | 43 | The stalls, the cut and the kills. |

Frontends that lost a third of their CPU cost almost nothing, since proxies left them.

## What follows
- **The tail is the callers' machines.** A fleet cannot repeat their work elsewhere. It can wake them less often for each photo, and a caller with fewer cores has fewer that can stop.
- **Servers mostly wait.** A seventh of the cores would do in theory. At a quarter more load for each server, a smaller fleet missed 0.3% to 0.7% from quiet callers, mostly for room, while it shunned a slowed server. So slowed servers should be weighted, and the lane is the next thing to shorten.
