# 1641. The floor of `noisy`, and what is above it

Figures are simulated, as missed %. The floor is the same workload with only its frontends' stalls: a query that is read too late for the model is lost to a stock client whatever we do.

| | Missed | Floor | Read late | Two members lost | A member and the parity | No group |
|---|--:|--:|--:|--:|--:|--:|
| `noisy`, 0.2 ms | 0.049 | 0.018 | 40% | 25% | 23% | 11% |
| `noisy`, 4 ms | 0.30 | 0.053 | 15% | 44% | 35% | 6% |
| Half of `kestrel-shared` | 1.35 | 0.69 | 40% | 34% | 20% | 6% |
| The same, with noise set by eye to [the last real runs](1570-late-binding-and-kestrel-on-real-machines.md) | 0.24 | 0.19 | 90% | 6% | 4% | 0% |

The first two columns are of seeds 1 to 3, and the shares of 1 to 6. So on machines like the last ones, routing has little left to win. In two of those three real runs, most misses came in the first four seconds.
Above the floor, misses go as the square of the 1.6% of jobs that are late at 4 ms. A code that covers every loss, as `slots` does, gave 0.041 and 0.19 against 0.054 and 0.29.

## Tried, each by itself
At 4 ms the base is 0.287 over seeds 1 to 6, and differences under 0.015 are noise. At 0.2 ms nothing beat the base of 0.054 by more than 0.003.

| | 4 ms |
|---|--:|
| Our own jobs weigh twice as much in routing | 0.252, and 0.290 against 0.307 on twelve other seeds |
| A quarter as much | 0.375 |
| A margin of 1 ms in place of 2.5, which makes more refusals late | 0.258 |
| Twice the patience | 0.271 |
| Avoiding a server whose heartbeat is due; with heartbeats twice as quick | 0.285; 0.272 |
| Racks kept apart though a queue is long | 0.275 |
| No re-send while the group is whole | 0.282 |
| Servers queue by deadline | 0.292 |
| Reconstructions released 6 ms sooner | 0.272, with a third more rebuilt |
| A fifth more redundancy | 0.307 |

We kept the first, for slow networks only, since at 0.2 ms it took `batches` from 0.003 to 0.007.

## Proxies
A reconstruction that was held to the last moment often reached its proxy late. It now leaves two thirds of a round trip sooner, and the proxy keeps back three fifths of one in place of three quarters.
Releasing a whole round trip sooner, whatever the limit on rebuilt answers, used that limit up: 2.9 against 2.3. These are fresh seeds, 31 to 36, with long stalls of frontends added behind the proxies.

| Round trip | Stock, before | Now | Proxies, before | Now |
|---|--:|--:|--:|--:|
| 0.2 ms | 0.049 | 0.053 | 0.034 | 0.036 |
| 2 ms | 0.119 | 0.112 | 0.193 | 0.150 |
| 4 ms | 0.289 | 0.270 | 2.41 | 1.92 |

At 4 ms the second hop takes 6 ms, and stock clients with a deadline of 54 ms miss 1.5. So twice 0.27 is out of reach there.

## Heartbeats
`storm` misses 0.011 over twelve seeds, and release 0.3 0.0078, with 3.0 heartbeats a query against 4.0. A quarter of their price gives 0.0081, but even half of it takes `rack-loss` from 0.2 heartbeats to 1.5. We left it.
On `slice` they are 0.2 of 6.1 segments, so they cannot bring it to 5.5. Favouring servers that speak anyway gave 0.14, and `crowded` missed 0.137 against 0.128.

## Real processes
Cut to 18 servers and 2,880 a second on six cores, `noisy` missed 0.094 and 0.116 before these changes, where the simulator gave 0.041 and 0.068. The runs after them say nothing: the host took 25% to 46% of the cores, and both builds missed over 40.
