# A switch for real packets

## The problem

The deadline has to hold across a network, and `bench` could not play one. Its only means was a TCP relay with a timer.
That added about 1 ms more each way than was asked, since tokio's timers count whole milliseconds. It could not lose a
packet or cap a link. Its `cut` accepted new connections, and left a frontend its links to servers. It did nothing for
an `--external` system, and did not say so.

One mechanism had to give a delay, a cap, loss and a black hole. A loss had to cost what it costs real TCP.

## The options

| | Delay | Cap | Loss | Black hole | Needs |
|---|---|---|---|---|---|
| `tc netem` on veth pairs | Yes | Yes | Yes | Yes | A kernel module that ours lacks |
| veth pairs with nftables and `tbf` | No | Yes | Yes | Yes | A second mechanism for the delay |
| The relay, with a better timer | Yes | Yes | Only as a model | No | Nothing |
| Namespaces, with a switch in `bench` | Yes | Yes | Yes | Yes | `/dev/net/tun`, and root or user namespaces |

Only the last was built. The relay ends each connection, so the sender's window grows against loopback, and a stall after
a loss would be our guess at the kernel's. The figures below show that this guess would decide the result: most losses
cost a round trip, and a few cost 200 ms.

## The design

Each node has a namespace with one TUN device. A thread for each device reads its packets, works out when each is due, and
writes it to the device of its destination.

- **Bursts stay whole.** A row of 203 kB is 140 packets, and a system call for each would cost more than the frontend
  does. So devices offer segmentation offload, and hand over up to 64 KiB at once. Loss is still drawn for each packet of
  1,500 bytes, and a burst is cut only around one that is lost.
- **Addresses are within 127.0.0.0/8,** routed with `route_localnet`. Nodes then need no `--insecure`, and etcd stays where it was.
- **The runner has a namespace too,** so nothing is ever changed in the machine's own network.
- **A vanished server is cut off before it is killed,** so its kernel's last packets go nowhere. Its replacement has another
  namespace, made before the run.
- **An outside system gets a prefix for each node's command.** `bench` then checks by pid that each node is where it should
  be, since one that ignored the prefix would have a perfect network.

## What was measured

All of this ran on four cores of a machine that other work kept fully busy, so the times are upper bounds.

The least of ten round trips of one byte, between two Python programs (`tests/machines_peer.py`):

| Asked, ms | 0.001 | 2 | 4 |
|---|--:|--:|--:|
| Measured | 0.16 | 2.40 to 2.46 | 4.22 |

The switch was 0.03 to 0.07 ms late on average, and the rest is the programs' waking. Without a real-time priority it was 0.12 ms.

1,500 rows of 200 kB on one connection, 3 ms apart, each answered by a byte ([the script](3240-rows-under-loss.py)).
The reference is loopback with packets of 1,500 bytes and no offload, where nftables drops them.

| | Median ms | p90 | p99 | Rows over 100 ms |
|---|--:|--:|--:|--:|
| The switch, no loss | 0.39 | 0.49 | 1.7 | 0 |
| The switch, 1% lost, two runs | 0.60, 0.67 | 1.6, 1.8 | 209, 210 | 25, 29 |
| nftables, no loss | 4.7 | 6.3 | 10 | 0 |
| nftables, 1% lost, two runs | 4.1, 4.7 | 7.5, 8.3 | 216, 215 | 56, 56 |
| The switch at 2 ms, no loss | 3.4 | 6.6 | 12 | 0 |
| The switch at 2 ms, 1% lost | 7.5 | 14 | 220 | 32 |

- **About 2% of rows wait for a timer of 200 ms.** That fits the chance of losing the row's last packet or its answer, which no later
  packet reveals. Only a second connection, or more traffic on the first, can hide it.
- **nftables gave twice as many.** The cause was not traced. Its receiver takes and acknowledges packets one by one, where
  ours takes a burst at once, as a real card with receive offload does. So the switch may be the kinder of the two.
- A row's packets cost ten times as much without offload, which bears out keeping bursts whole.

## What was wrong at first

`bench` first entered a user namespace by itself, as its first act. That failed with `EINVAL`, since the allocator's
thread is already running by then. Root never takes that path, so every test passed. It now starts itself again under
`unshare`, and a test runs it without root's capabilities.

A frontend that was killed while it was cut off then seemed to break promise 1, five seconds after the cut had ended. The
checker excuses two. The first guess was idle connections whose resets had been lost, so the checker counted from each connection's
last response. The violations stayed, on connections that had answered 5 ms before. Those answers were the dead process's: its
kernel was still sending them again, 13 s after the first try. So on a network the checker counts from when the connection's
previous query was sent. A connection that has carried a whole query since the fault still has no excuse.

## What stays

The relay still makes a `cut` in a workload that has no network. Those workloads run in containers with no privilege, and
split over hosts, where no switch can reach. It has lost its delay.

The load generator's uploads are not held back by BBR, since its sockets already choose Reno. Nodes keep the machine's default.
