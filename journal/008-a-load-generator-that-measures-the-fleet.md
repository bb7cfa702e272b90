# A load generator that measures the fleet, not itself

**The problem.** We want to tell 0.01% missed from 0.02%, with about 15 ms between a healthy answer and the deadline. Time
runs from when a query was due, so every millisecond that the generator loses is charged to the fleet. The generator
reports its own lateness (`generator_lag_p999_ms`), and that is how we knew.

## The first version was milliseconds late
It was already a plain `epoll` loop with a `timerfd`, pooled connections and a log in memory that was touched beforehand.
I expected a lag of about 0.1 ms. On `slice.toml` on 8 cores it was 2.6 to 7.4 ms at p99.9 (three runs of 60 s).
The threads were not busy. They were waiting for a core, as changing only their scheduling showed:

| p99.9 lag in ms, each figure one run | normal | nice -15 | real-time (FIFO 1) |
|---|--:|--:|--:|
| `slice.toml` cut to 10 s, 8 cores of its own, seeds 11, 12, 13 | 2.76, 3.03, 6.51 | | 0.43, 0.28, 2.95 |
| the same at half the rate for 15 s, on cores shared with compilers | 6.21 | 4.12 | 1.73 |

The machine's other cores were saturated throughout. **Chosen:** real-time priority where the user may have it, since real
clients do not share cores with the fleet. Only the load threads get it; nodes and relays are scheduled as usual. Without
the right, a run still works and the lag says so. `missed` did not move beyond its noise in those short runs (0.017-0.037%
before, 0.006-0.046% after). The nodes presumably suffer the same waits, which is a floor under any figure from one machine.

At 30,000 queries a second (`kestrel-quarter.toml`, one run) the lag was 0.32 ms, though the cores were so oversubscribed
by other work (load average 198) that the fleet itself missed 69%.

## Decided by reasoning, not by measurement
- **Our own small HTTP client.** A general one decides for itself when to connect and allocates for each request, and
  tokio's timers round up to 1 ms.
- **No fork during a run.** `PR_SET_PDEATHSIG` is usually set between `fork` and `exec`, but a fork marks the log's
  hundreds of megabytes copy-on-write under the load threads, at the very moment a rack restarts. Nodes are spawned without
  one, as `tailcut die-with-parent`, which sets the signal and then becomes the node. A node is never stopped before it has done so.
- **Ports are held, not guessed.** The runner keeps each bound without listening, so a dead node's port cannot go to
  another run before its restart.
- **`work` is a file's length.** Servers append one byte for each inference to a file in memory. A periodic report would
  lose its last period at SIGKILL, and a mapped counter needs `unsafe`.
- **`cut` is a relay,** because a firewall needs root. It costs a hop, so only nodes that will be cut get one.
  `docs/benchmarking.md` lists where it differs from a real outage.
- **Clients find out about a frontend as a load balancer would,** from closed connections and silence. Telling them from
  the schedule would have hidden the queries that a frozen frontend swallows.
