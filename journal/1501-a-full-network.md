# 1501. A full network, and far proxies

Behind proxies, `kestrel` once missed 98% on a network that was full. With a cost for each packet the simulator shows the same, even for stock clients on a network that the queries alone would fill to two fifths.
Every job sets off an alarm, so none is timed. Each is sent again and cancelled, and those messages keep the queue long. Figures are simulated, for two fifths of `kestrel-shared.toml`, one seed, as missed %.

| `packet_us` | Before | Higher prices as the trip grows | No cover past a quarter of the time | a sixth | **an eighth** |
|---|--:|--:|--:|--:|--:|
| 200 | 1.4 | 1.3 | 1.4 | 1.3 | 1.3 |
| 350 | 100 | 100 | 4.8 | 2.7 | 3.1 |
| 420 | 100 | 100 | 51 | 32 | 17 |
| 160, proxies | 35 | 42 | 30 | 31 | 15 |
| 200, proxies | 77 | 77 | 63 | 40 | 33 |

Prices did nothing, since a model that has never been timed has no planner. So a frontend times the trips of all jobs, alarms or not. While their median exceeds the quickest by an eighth of a query's time, a query gets one job and no watch.
The quickest ages, or a longer way would pass for a queue for ever. Queries themselves are still not shed for a full network.

## Proxies
A frontend takes the quickest way from a proxy for no time, and the proxy kept back only half of a round trip. At 4 ms most reconstructions, which are held to the last moment, came too late.
On `noisy` with long stalls of frontends added, keeping back a half missed 3.1, three quarters 2.2, and all of it 2.8, as exact answers are then given up too soon.

A proxy also pinged for overdue responses when there was no time left to collect them. Leaving those out took 0.27 pings a query to 0.05.

At 0.2 ms that workload misses 0.019 behind proxies, and `noisy` 0.024 with stock clients. At 4 ms it is 2.2 against 0.25: the second hop takes a third of the slack, and nothing here gives that back.
