# What starting a fleet costs etcd

*This entry's `benchmarks/cold_start.py` is in commit `bdabc1f`.*

**Problem.** With TLS, 950 nodes took 9 to 16 s to start and once 100 s, against 2 s for release 0.1 without it ([entry 68](068-real-machines-with-tls.md)).

## What one node asked for
We counted with etcd's own metrics, and profiled it. A server made one connection, two watches, three reads, one lease and five writes. Three of those were dear:

1. **The handshake: 43% of etcd's CPU.** etcd 3.5 speaks TLS 1.2 and takes the first curve on the client's list that it knows. Our TLS library
   lists P-384 before X25519, and that etcd computes P-384 with general big numbers: about 20 ms a node. Calls then passed their 3 s limit, and each
   retry made a new connection. That feeds itself, and is our best guess at the 100 s. P-384 is now offered last.
2. **Every server read every member,** to learn whether there is any frontend, and again each 5 s until one reached it. It now reads one frontend's key.
3. **Every node wrote its key twice,** in case its predecessor's goodbye came late, and every frontend hears of each write. Reading the key first spares that.
   We took that out again: `test_a_report_that_came_back_from_a_backup_is_written_again` waits for the second write, and would have had to change. It is worth doing.

## Result
`benchmarks/cold_start.py --servers 225 --frontends 60`, with the nodes and one etcd on six cores of a busy machine. Three runs each, in turns
([rows](data/132-cold-start.jsonl)). There are 285 nodes, so each lease beyond that is a retry.

| | etcd's CPU, s | leases asked for | sent, MB | watch events | all ready, s |
|---|--:|--:|--:|--:|--:|
| Release 0.1, with TLS | 12.0, 13.7, 14.6 | 310, 340, 336 | 7.8 | 33,000 | 7.7, 7.0, 7.2 |
| Before (`50571f3`) | 14.3, 16.3, 13.7 | 341, 351, 343 | 17 | 35,000 | 8.4, 8.9, 7.2 |
| With 2 (one run) | 13.5 | 370 | 8.0 | 34,000 | 7.2 |
| **With 1 and 2, as kept** (`f3aeb78`, run later) | **7.3, 7.5, 7.0** | **285** | **8.0** | 30,000 | 6.9, 7.8, 7.1 |
| All three (`2feed32`) | 5.7, 5.3, 5.4 | 285 | 4.2 | 13,000 | 7.2, 7.4, 7.1 |

Here the time to be ready is mostly the nodes' own, as they share six cores. We have not timed 950 nodes on real machines again.

## What we guessed wrong
We were sure of the second, since it is new in this release and grows with the square of the fleet. It halved the bytes and left the CPU as it was.
Release 0.1 is nearly as dear once it has TLS: its 2 s were measured without.
