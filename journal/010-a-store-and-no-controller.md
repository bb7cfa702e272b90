# A store, and no controller

**The problem.** Kestrel has 950 nodes that come and go, and the demo must run with no etcd. Whatever tracks them must never be
on a query's path, and must not itself be the outage: the usual way to lose a fleet is that its registry hiccups, every lease
ends, and every client dutifully forgets every server.

## The shape
One interface of six calls (list, compare-and-swap, grant, put, renew, watch), with etcd or a folder behind it and the same tests
over both. Keys are split by who reads them:

| section | watched by | changes when |
|---|---|---|
| models | every node | a deployment, or a step of a rollout |
| members | frontends | a node joins or leaves |
| reports (what each has loaded) | nobody: three frontends list it during a rollout | every step, on every node |

With the loaded bundles in the members' keys, each step of a rollout would send 950 x 200 events. Frontends do not need them from
there, since servers say what they hold on each link.

**A vanished key proves little.** A node that leaves says so in its key and is dropped at once. One whose lease ends is kept for
30 s, or for an hour if most ended together, and the last ones are never dropped. This is cheap because a frontend sends only to
servers that answer. It is needed: after all of etcd is frozen for a minute, the nodes do log that their leases expired.
`tests/test_fleet_faults.py` plays that minute and allows no miss.

## Measured
750 servers and 200 frontends, real processes, started together on 16 to 24 cores that compilers were also using. Two runs each;
idle CPU is from the second.

| | three-member etcd | folder |
|---|--:|--:|
| All 950 ready | 3.8 s, 11.5 s | 2.9 s, 9.2 s |
| etcd's CPU for that start, all members | 7.2 s, 9.6 s | |
| A rollout with no canary | 2.7 s, 2.8 s | 5.2 s, 8.2 s |
| Idle server, idle frontend (of a core) | 0.012%, 0.012% | 0.07%, 0.18% |
| Idle etcd, all members | 0.31 cores | |
| A new server's ready line to its first job (10 tries, 30 servers, 1,500 queries/s) | at most 7 ms | at most 69 ms |

At ten times the size, on paper: 2,400 renewals a second, about 3 cores of etcd if that scales linearly. A cold start is the weak
point, since every frontend hears of every node: 19 million events, a hundred times today's. We have not run that.

## Decided by reasoning
- **One etcd member at a time.** The client library's balancer would keep sending a share of the calls to a frozen member. We move
  on when a call fails, and watches follow.
- **The folder is polled** (one `stat` every 100 ms), because Linux allows a user 128 inotify instances by default. A lease is a
  file's modification time, so registering takes no lock that a frozen node could hold.
- **A node that starts while the store is down waits.** Serving from its disk could bring back a version that was rolled back.
- **`protoc`** for `etcd-client` comes from a crate, through `.cargo/protoc`. The other way was our own copy of etcd's API.
