# Who may do what

*This entry's `benchmarks/tls.py` is in commit `bdabc1f`.*

**Problem.** Anyone who could reach a port could send queries, join as a server or deploy a model.
The fix had to cost nothing where it is off.

## Where administration is enforced
There is no controller: `deploy` and `rollout` write to etcd. We weighed three places for the check,
and built one.

| Place | Verdict |
|---|---|
| The command checks a token | Theatre: `etcdctl put` goes around it |
| Operators sign each model's record, and nodes verify it | Would survive a hostile etcd, but needs key handling and replay protection of our own |
| **etcd's users and roles** | Chosen. A certificate's common name is the user, and the admin token is the password of the one user who may write models |

This exposed a conflict. Frontends carry rollouts forward by writing the model's record, so a
frontend's credentials could change a version. Splitting the record into orders and progress would
lose the single compare-and-swap that makes rollouts safe to kill. So frontends lose the right, and
the `rollout` command, which already drove alongside them, drives alone. If it dies, the rollout
waits until it is run again. That is safe, but it is not unattended: a canary stays a canary.

Being in etcd is not what lets a node answer. A frontend demands a certificate for the name
`server.tailcut`, so a stranger who inherits a dead pod's address gets nothing.

## TLS under an epoll loop
Handshakes run on the async runtime, and the finished session moves to the link's loop. TLS then
keeps bytes where epoll cannot see them, in both directions:
- A write is not reported as taken until its ciphertext is on the socket. Otherwise the link thinks
  that it is flushed, and the tail of a burst waits for the next message.
- A write event now also reads. Those are rare, and they collect what the handshake read ahead.

## Cost
`benchmarks/tls.py`: CPU per query at 4,000 a second over HTTP, demo model (then with the `tile`
code). Median and range of nine runs, interleaved, on reserved cores of a busy machine.

| | Frontend, us | Server, us |
|---|--:|--:|
| Before (cf0c3c0) | 33.9 (28.0-36.1) | 92.3 (74.7-96.2) |
| After (c58cd70), all off | 32.9 (28.0-37.7) | 92.1 (82.3-98.8) |
| Mutual TLS between nodes | 38.1 (31.5-40.9) | 100.5 (87.8-108.0) |
| ... and TLS and tokens for clients | 46.0 (39.4-51.8) | 105.5 (92.5-115.4) |

Off, there is no difference that this noise would show. On, a frontend pays about 40% more. The last
two server figures are for the same work, which shows how large the noise is.

The tail, on 20 s of `slice.toml` with seeds 41-43 (96,000 queries each, no violations):

| | Missed | p99.9, ms |
|---|---|---|
| Off | 0.0010%, 0.0062%, 0.0021% | 47.1, 47.5, 47.7 |
| Mutual TLS between nodes | 0.028%, 0.0062%, 0.0063% | 49.5, 47.6, 46.7 |

We do not know whether the one bad run was TLS or the machine. The tail with TLS for clients is not
measured, since `bench` speaks only plain HTTP.

The tests run the shell blocks of `docs/security.md` themselves, so the guide cannot drift.
