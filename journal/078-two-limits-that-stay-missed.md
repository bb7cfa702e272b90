# Two limits that stay missed

Figures are simulated, and are missed %, on working copies of 37332ce. Nothing here was kept.

## `crowded`: 0.12 to 0.13, against 0.1
Nine misses in ten are stalls that were noticed after 20 ms, when a second 35 ms inference no longer fits. A re-send would be quicker on an emptier server. Seeds 1 to 7:

| | missed | median, ms | heartbeats a query |
|---|--:|--:|--:|
| As it is | 0.133 | 34.8 | 5.9 |
| Two fifths of the grace, and heartbeats to match | 0.120 | 34.8 | 10.5 |
| One server in 8 kept 3 lanes emptier | 0.120 | 36.0 | 5.9 |
| One in 15, by 5 lanes | 0.138 | 37.1 | 6.0 |
| One in 30, by 6 lanes, with links to all | 0.139 | 35.8 | 7.8 |

What a reserve saves, the fuller servers lose: in the last row four times as many queries were simply too slow. Many re-sends also went to servers that only seemed empty.
One 30 s run on real processes missed 0.17 (seed 5).

## `costly-parity`: 0.007, against 0.005
A parity query of 46 ms is late one time in fifty even if it leaves at once, and it must wait for its group. Seeds 1 to 14:

| | missed | cost | heartbeats a query |
|---|--:|--:|--:|
| As it is | 0.0068 | 1.48 | 2.7 |
| Heartbeats at two fifths of their price | 0.0057 | 1.48 | 5.2 |
| 35% of the lanes for redundancy, not 25% | 0.0055 | 1.56 | 2.3 |

Neither reaches the limit. Refusing closer to the deadline would help both workloads, but would risk late responses, so we did not try it.
