# Why the proxies missed on real machines

**Problem.** Through proxies on machines of their own, `kestrel-everything-stalls` [missed over 2%](068-real-machines-with-tls.md), where one machine missed 0.002%.
We had guessed twice, and no control had run. The rows of this entry are in [125-proxies-real-machines.jsonl](data/125-proxies-real-machines.jsonl).

## Controls first
Kestrel's rates for each process and machine, at an eleventh and a third of its size, for 20 s. One run each, missed %:

| | 8 machines, seed 2 | 28 machines, seed 3 |
|---|--:|--:|
| No faults, stock clients on machines of their own | 0.006 | 0 |
| No faults, proxies | 0.031 | 0.062 |
| Everything stalls, proxies | 0.21 | 0.41 |

So the extra hop was innocent. So were the packets: a client machine has 4.2 for each query with proxies and 2.2 without, and its tunnel used under half a core.
The load generator, though it runs at real-time priority, took a third of a core. A throwaway build then traced every message of each proxy. There were five causes.

1. **Every proxy looked up every frontend's name at once, every 2 s.** That is 200 threads in each of eight proxies on four cores, each reading a hosts file of a thousand lines.
   We found it last, since it grows with the fleet: with the other four mended, the full size still missed 0.42% and 0.65% (seeds 12511 and 12513), and the misses in its first seconds were
   2587, 22, 2034, 27, 1646, 6. The old rows alternate too, and we had not looked. Now each host is looked up once, and hosts take turns.
2. **One slow machine set the patience for all.** A proxy kept one estimate of its round trip, from pings, and pinged when a receipt was late. So two pings in three went to the
   one frontend machine of three that lost CPU time to its neighbours. A quarter of all collections then began after 49 ms and not at 44, and every frontend was told to answer 3 ms early.
   Now each receipt says how long its frontend held the request, which makes it a clean sample of that frontend's round trip. Each frontend has a mean and a deviation, as in TCP.
3. **The slow machine kept its full share.** With one request open at a time or none, "the less busy of two" is a coin. Now a frontend whose round trips are 4 ms over the median's gets
   only pings. We did not take the quicker of two, as it would load frontends unevenly over differences that do not matter.
4. **A collector had to dial.** That took 10 to 11 ms on good machines, against 3 on an open link: TCP, TLS, our greeting and the question. The simulator charged two round trips, and now charges four.
5. **Tokio's timers were 0.8 ms late at the median,** of a margin of 1 ms, so half of the refusals came after the deadline and counted as late. A `timerfd` is 0.06 ms late.

## A collector that need not dial
| | |
|---|---|
| Prefer a frontend that uses the server anyway | A server has about four, and a proxy knows a third of the fleet, so a quarter of collections would still dial. Not built. |
| Keep links once they have been dialled | Freezes are rare, so the links are cold when they matter. Not built. |
| Link every frontend to every server | 150,000 links, and a hundred times that at ten times the size. Not built. |
| **Frontends and servers are hashed to points on a circle** | A frontend keeps idle links to the servers nearest to it, and a proxy picks the frontend nearest to the server. |

No list is exchanged, and a wrong guess only dials. Five of a proxy's frontends reach each server on average, which takes 58 links each at Kestrel's size. They are opened one at a time
by proxies' queries, so a fleet with stock clients has none. There are 256 at most, so at ten times Kestrel's size one collection in nine will dial.

When a client machine paused, its proxies took every frontend for silent, and their pings, moves and cancellations then queued behind the pause for about as long again.
Now four unanswered pings, with no word from anyone, slow the pings down, and a request that has expired is not cancelled. We did not measure this alone.

## After
A third of the size, everything stalls, missed %. The machines of the last two columns were other ones, with a round trip of 3 ms and not 2.

| | seed 3, 20 s | seed 12521, 30 s | seed 12522, 30 s |
|---|--:|--:|--:|
| Before | 0.41 | | |
| Causes 2 to 5 mended | 0.089 | did not start | 0.16, with three client machines not started |
| All five | | 0.016 | 0.050 |

With a frontend machine cut off, one that dropped packets and one that lost power, a minute missed 0.061% (seed 12523). Three starts failed: two when etcd was slow to answer, and one at full size for which we left only 14 s.

[Entry 128](128-the-last-series.md#every-run) has the final runs. On a quick network nothing changed: simulated `frontend-stalls` missed 0.0052, 0.0038 and 0.0031% before, and
0.0049, 0.0028 and 0.0056% after (seeds 12501-12503).

**Link upkeep is not shared** between the client and the frontend, but for the wait before a retry. One judges a link by pings and the other by its jobs, and a common state machine would have been mostly flags.

## What we guessed wrong
That the client machines were too small, that the tunnel was full, and that one cause would explain it. The number of each second's misses would have shown the largest from the start.
