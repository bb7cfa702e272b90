# 1680. Zones further apart, and with real photos

[1502](1502-zones.md) tried zones 1 ms apart, and with no real model.

## Further apart
At 3 ms a busy or halved zone costs what it does at 1 ms. At 10 ms a full zone spilled too late, because the way there counted as a queue does, which may take only half of a job's slack. That way is known, so it may now take all of it.

These are simulated, 55% busy and behind proxies, as missed % over two seeds. Accelerators are `zones.toml`. CPUs are 45 servers of four lanes at 26 ms, with Lite2's parity. Only the last column has the change.

| | No zones | 1 ms | 3 ms | 10 ms | 10 ms, now |
|---|--:|--:|--:|--:|--:|
| CPUs, one zone twice as busy | 0.002 | 0.001 | 0.002 | 0.002 | 0.002 |
| CPUs, one halved | 0.002 | 0.001 | 0.001 | 0.020 | 0.008 |
| CPUs, one dark | 0.009 | 0.011 | 0.012 | 0.023 | 0.029 |
| Accelerators, one twice as busy | 0.002 | 0.002 | 0.001 | 0.033 | 0.007 |
| Accelerators, one halved | 0.002 | 0.005 | 0.006 | 0.077 | 0.046 |
| Accelerators, one dark | 0.046 | 0.050 | 0.071 | 0.281 | 0.189 |

In the rows of a busy zone, the fleet with no zones had even frontends.

## Real photos
`benchmarks/photo_fleet.py` ran Lite2 once at `78a8587c`, on 21 one-core servers with a frontend and a proxy in each zone. The dark zone's member of etcd went with it.

| | Missed | Bytes that crossed | CPU that the host took |
|---|--:|--:|--:|
| All is well | 0.51% | 35% | 5.1% |
| A zone is dark for 15 s of 45 | 0.86% | 25% | 3.4% |

**Both goals were missed,** which are 2% crossing and 0.05% missed. At least 126 of the second run's 137 misses came before the zone went dark. A run with one zone twice as busy missed about 8%, and its counterpart with no zones did not finish.

The runs are poor evidence. The host was busy, and that build's new workers could stall for seconds on a crowded machine. The simulator gives this fleet 0.9% crossing, and 0.04% missed with a zone dark.
We have not traced the crossing. One suspect is that a proxy ranks health above zone, so a zone's only frontend loses all of its traffic whenever it rests after a pause.
