# When to leave a frontend

*This entry's `benchmarks/bad_paths.py` is in commit `bdabc1f`.*

A frontend owes a request a receipt in 2 ms, and the response by 40. When either is overdue it is pinged, and 4 ms later its requests
move. That leaves time for a second move if the collector is frozen too. The rest of the client came from things that went wrong.

**A slow connect passed for distance.** The first version took a quarter of the handshake as the round trip, and kept that from the
frontend's time. A connection made during a 2 s freeze then had every query refused for good. The simulator's random schedules found it in
29 of 400. Handshakes are no longer measured, and no estimate can take more than an eighth of a request's time.

**The least round trip is the wrong one.** On eight machines whose clients reached the frontends through one tunnel, with 2 to 4 ms
of uneven delay, 4 to 5% were missed in two runs. Most of that came in collapses of 0.3 s. We take it that ordinary delays passed for
stalls, and that each proxy's 512 saved-up moves then congested the path further. Now both waits follow the 75th percentile of the last
32 pings, the frontend's deadline is earlier by half of it, and a proxy saves up 32 moves and one for each open request.
Simulated `frontend-stalls`, 20 s, seed 10011, with that delay on every leg, missed % (and moves for each 100 queries):

| Round trip 2 ms, and a mean jitter each way of | 0.5 ms | 1 ms | 1.5 ms |
|---|--:|--:|--:|
| The least round trip | 0.019 (0.3) | | 0.60 (13) |
| The 75th percentile, with 0.4 of it kept for the way back | 0.003 (0.4) | 0.055 (1.3) | 0.60 (2.1) |
| ... 0.6 | 0.005 (0.5) | 0.069 (1.3) | 0.56 (2.0) |
| ... all of it | 0.008 (0.5) | | 0.93 (2.0) |

In the last column the moves fell and the misses did not: with no faults at all it is 0.35%, as the two legs leave too little time. The
simulator's network never congests, so it cannot show whether the collapses have gone.

**Then stalls passed for the network.** That change looked harmless on eight frontends. With 200, a good part of a proxy's pings meet a stall, and
now and then over a quarter of its last 32. `kestrel-everything-stalls` rose from 0.002% to 0.039, 0.022 and 0.029% (simulated at `8814cbf`, seeds 10021-10023).
Pings that take over a quarter of the deadline are now left out. At `576a419` the same seeds missed 0.0015, 0.0011 and 0.0020% over 8 s, and
10041-10043 missed 0.0017, 0.0016 and 0.0017% over 25 s. The table above was not made again.

**A frontend that is cut off from its servers answers every ping.** It would have kept its whole share of the traffic, and refused it at the
deadline. So a refusal now rests a frontend, twice as long each time, and it then gets one request at a time until it answers. Resting
them all in an overload would send everything to the first that came back, so refusals rest a quarter at most.

`benchmarks/bad_paths.py`, before the round trips' change: real packets dropped at one of four frontends, about 4,000 queries in each
phase, on three cores of a busy machine. Two runs, of which the first was a draft of the script that did not check the answers.

| | missed | answered by that frontend |
|---|--:|--:|
| No fault, in four phases | 0, 0, 0, 0 and 3, 2, 0, 0 | up to 1,008 |
| 5% of its packets are lost | 0 and 0 | 935 and 984 |
| 20% | 7 and 8 | 528 and 623 |
| It is cut off from its servers | 7 and 7 | 0 |
| It is cut off altogether | 0 and 0 | 0 |

A third run, after the round trips' change, missed 0 in every phase but two: 2 at 20% loss, and 7 when cut off from its servers.

**A receipt named the wrong deadline:** the one that leaves time to write a large JSON response. The proxy would have given up before such a
response came.
