# 6010. All of Kestrel, again

## The questions
One machine has a fortieth of the cores that these need, and no neighbours of different kinds.

1. At 120,000 photos a second, both hops through a frontend's machine slowed everywhere at once ([4700](4700-all-of-kestrel.md)). That run had 62 frontends, where Kestrel has 200. Each took 1,935 photos a second at 0.38 ms, on a core that lost a sixth of its time. Was it their one thread that was full, and not the network? An eighth of the fleet can say, with one frontend on each machine and with four.
2. Starved callers made over half of the misses. Does a short measurement find the machines that will keep their CPU, so that callers can have those and servers the others?
3. With both mended, what does the whole miss, and what does bare TCP miss with the same traffic on the same machines?
4. Links now repeat a packet after 5 ms, and restart BBR for each photo ([6100](6100-lost-packets.md)). That was measured on an emulated network. Does it do harm on machines that pause, behind a tunnel? Twenty machines can say.

## The result
**The goal is missed, by more than before. No answer was wrong, of 6.2 million.** These machines could not carry the traffic: bare TCP, with no model and no tailcut, was late with 73% of it.

The cluster had 220 machines of 8 cores, all Zen 4, whose lanes take 1.6 times as long as a Zen 5's. There were 116 servers of seven lanes, 52 frontends and 52 callers. The workload was `kestrel-photos.toml`, with Lite0 in int8 and JPEGs of 79 kB, none repeated. The commit was `71ff59e7`. [The rows](data/6010-kestrel.jsonl) have each machine's stolen time. These are all the runs, in order.

| Run | Rate | Missed % | The best and the median caller | Median ms | Stolen %: callers, frontends, servers |
|---|--:|--:|--:|--:|---|
| [Bare TCP](6010-floor.rs), two hops | 120,000 | **73** over 57 ms | 55, 73 | 860 | Up to 52 |
| With proxies | 120,000 | **50** | 9.5, 38 | Missed | 12, 28, 17 |
| Callers beside their frontends | 120,000 | **35** | 21, 25 | 47 | 18, the same, 17 |
| The same | 60,000 | **4.4** | 0, 0.13 | 14.6 | 13, the same, 14 |
| With proxies | 60,000 | Void | | | |
| Bare TCP | 60,000 | **23** | | 16 | |

- **The run with proxies had a bug of ours,** which has been taken out since ([6101](6101-a-proxy-on-a-full-link.md#it-was-taken-back)). Of its misses 89% had the cause `socket`, and callers that lost a tenth of their CPU missed up to 84%. We do not know how much of that the bug caused, and had no budget for another run.
- In the void run, 37 frontends' hosts began a minute before the servers, and gave up waiting. The other 15 took all of the load, and 74% were missed.
- Bare TCP avoids no starved machine, so it shows what the machines do, and is no lower bound.
- A caller beside its frontend has no other while that one is killed. That is 0.75 points of the 4.4. One caller's record of that run could not be checked in time, and is left out.
- Exact answers were checked, and reconstructions were not. 0.02% of packets were sent again.

## Where the time goes
One photo in 400 asked for a trace, and these are the exact answers among them. Few came from the worst machines.

| Median; mean of the slowest 1%, in ms | Limit | With proxies | Beside frontends | The same at 60,000 |
|---|--:|--:|--:|--:|
| To the frontend, and back | 3, or 0 beside it | 12.6; 21 | 1.2; 6.7 | 0.9; 8.5 |
| Held there, and earlier jobs | 0 | 0; 0.4 | 0; 0 | 0; 4.8 |
| To the server, and back | 3 | 12.4; 24 | 8.9; 23 | 5.5; 29 |
| In its queue | 0 | 0; 3.6 | 18.8; 20.5 | 0; 1.1 |
| Decoding and the model | 4.7 | 5.9; 9.8 | 6.0; 8.5 | 5.6; 9.7 |
| All, of every photo: median and 90% | 10.7, or 7.7 | Missed | 47, missed | 14.6, 38 |
| The cores of all machines | 564, or 282 at half the rate | 1,760 | 1,344 | 1,344 |

The limits are half of bare TCP's two hops, and a lane, both in the trial below, where little was stolen. The cores' is that lane at the rate, with nothing idle.

| % of their cores' time, with proxies | tailcut | The tunnel, and the load itself | Stolen | Idle |
|---|--:|--:|--:|--:|
| Callers | 5.9 | 12.7 | 12.0 | 69 |
| Frontends | 8.8 | 18.3 | 28.2 | 45 |
| Servers | 48.5 | 4.8 | 17.3 | 29 |

**Why the last were last.** With proxies they were being sent. With none the servers were full: a lane took 6.6 ms on average, and the hosts took up to 71% of a server. At 60,000, four misses in five came while a core of their caller lost 60 ms or more. The 25 best callers each missed under 0.1%.

## The answers
1. **A frontend's threads were not full, so that was a wrong guess.** At 2,000 photos a second its two busy threads took 38% to 51% and 26% to 36% of a core. Four frontends on each machine took half as much CPU again, and missed 1.1% against 0.56%. That trial had 23 machines of Zen 4 and 8,000 photos a second, with one run each. Bare TCP was late with 1.2% to 2.0% at three of its callers, and 38% at the fourth.
2. **A machine's stolen time cannot be foretold.** Ten seconds of light work showed no pause of 10 ms on any of 23 machines, of which some then lost 12%. At full size we gave the callers the half that had lost least under bare TCP, and they went on to lose up to 32% and 50%. The loss follows the whole cluster's load: its median was 1% to 7% in the first run on 23 machines, and 10% to 30% on 220.
3. The tables above have that.
4. **The new settings of TCP sent few packets again,** at most 22 in three million. On 20 machines of Zen 5 at 9,000 photos a second, the old and the new code ran five times each, in turns, for 15 s. The old missed 0.04%, 0.02%, 0.04%, 0.22% and 3.7%, and the new 0.49%, 2.3%, 0.08%, 0.11% and 1.0%. The last pair had a caller that lost over a quarter of its CPU. In the new code's second run, every proxy refused much of its load for half a second. **We took that for the network's doing, and it was probably the same bug.** With callers beside their frontends, one such run missed none of 135,000.

## What stands in the way
- **Machines whose cores are their own.** On these, the fleet's own load is what starves it. Neither 0.1% nor the count of cores can be shown on them.
- **The network costs more than the nodes do.** A frontend's machine spends twice as much on its tunnel as on tailcut. tailcut's own three nodes take 1.3 to 1.4 times the bare kernels and decoder ([6300](6300-where-a-photos-cpu-goes.md)).
- **Each photo crosses the network twice.** A frontend on each caller's machine halves that, and needs no change to tailcut. It gives up the proxy's way round a frontend that has died.

The three clusters took 443 core-hours.
