# 6000. Where the time goes in three zones

## The run
This is `all-is-well` of `goals.py`: six servers of two lanes, six frontends and six proxies, with TLS, three zones and a round trip of 2 ms. It ran for 20 s on 24 virtual cores of a Zen 5, whose other eight had work. The photos were JPEGs of 124 kB. In int8 Lite2 takes a third as long there as on a Zen 3, so it also ran in floats, which is about as slow. [4702](4702-where-the-time-goes-at-full-size.md) and [6010](6010-all-of-kestrel-again.md) have the tables at full size.

"Before" is `144fc890` and "after" is `71ff59e7`. Each column is one run, and [6050](6050-the-goals-for-speed.md) has runs in turns.

| Median; mean of the slowest 1%, in ms | Limit | Floats, before | Floats, after | Int8, before | Int8, after |
|---|--:|--:|--:|--:|--:|
| Photos a second | | 560 | 560 | 1,650 | 1,650 |
| Stolen % | | 1.5 | **5.2** | 2.5 | 0.7 |
| The caller is late to send | 0 | 0.1; 0.2 | 0.1; 0.5 | 0.1; 0.3 | 0.1; 0.2 |
| Through the proxy to the frontend, and back | 2 | 4.0; 4.4 | 5.0; 9.5 | 4.5; 8.0 | 3.8; 7.9 |
| Held at the frontend | 0 | 0; 0 | 0; 0.4 | 0; 0 | 0; 0 |
| An earlier job that failed | 0 | 0; 0.1 | 0; 2.0 | 0; 0.7 | 0; 0 |
| To the server, and back | 2 | 3.0; 4.5 | 3.5; 7.1 | 3.0; 3.9 | 2.8; 3.1 |
| In its queue | Under 0.5 | 1.3; **21.0** | 0.9; 12.2 | 1.7; **24.4** | 0.5; 15.3 |
| Decoding and the model | 13.7 in floats, 4.3 in int8 | 15.3; **22.7** | 15.1; **25.1** | 5.3; 8.1 | 4.8; 7.2 |
| All: median, 90% and 99% | 17.7, and 8.3 | 26, 39, 50 | 29, 44, missed | 16, 26, 40 | 13, 21, 32 |
| Missed % | | 0.12 | 2.4 | 0.03 | 0.45 |

The limit is the two round trips and a lane. That lane is a plain loop of the kernels and the decoder in int8 ([6300](6300-where-a-photos-cpu-goes.md)), and a flooded fleet's time for each answer in floats. The queue's is [one ideal queue's](4000-ideal-queue.py). Nothing on the path uses a disk.

Both later runs shared the machine with two builds. In int8 every miss was put down to a pause of the load generator or of a frontend, or to a late socket. The run in floats lost too much of its CPU to say anything about the change.

## The machines, before
| % of its cores' time | Floats: working | Waiting | Int8: working | Waiting |
|---|--:|--:|--:|--:|
| A server | 78 | 22 | 77 | 23 |
| A frontend | 16 | 84 | 26 | 74 |
| A proxy, of one core | 7 | 93 | 14 | 86 |

Lanes are over nine tenths of a server's work. Nearly all of a frontend's and a proxy's is sending and receiving, with TLS and traces. All three wait for photos.

## What follows
- **The median was 1.5 and 1.9 times its limit,** and is 1.6 in int8 now. It is more than a lane and two hops because a photo queues for 3 ms on average, and the hops took 3 ms more than their round trips. Some of that was BBR ([6100](6100-lost-packets.md)).
- **The slowest 1% were in a server's queue.** A job stayed in its zone for a queue of three quarters of its spare time, which for a quick model is six of its own lengths ([6001](6001-lanes-that-went-to-waste.md)).
- **Zones and old pictures of servers were not the cause with no fault.** The simulator misses 0.01% there. Reporting changes three times as closely took 0.041% to 0.039% at 85% busy.
- **A small fleet that is three quarters busy cannot spare 5% of its CPU.** The second column shows that.
