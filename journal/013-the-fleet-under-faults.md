# Rollouts, lost racks and restarts on real processes

**The goal.** No violation and at most 0.1% missed on `rollout.toml` and `rack-loss.toml`, a rollout within 30 s, and a rolling
restart that misses no more than a calm run. Policy `auto`, on 8 cores of a machine whose other 24 were overloaded throughout.

```sh
tailcut bench workloads/rollout.toml --seed 41
tailcut bench workloads/calm.toml --seed 41 --rolling-restart
```

| | seeds | missed | worst second | violations | rollout |
|---|---|---|---|--:|---|
| `rollout` | 41-43 | 0.0042%, 0.0024%, 0.027% | 0.12%, 0.04%, 1.04% | 0 | 12.5, 12.3, 12.4 s |
| `rack-loss` | 41-43 | 0.0082%, 0.081%, 0.085% | 0.17%, 2.1%, 2.8% | 0 | |
| `rack-loss`, later build | 51-53 | 0.011%, 0.076%, 0.0029% | 0.65%, 2.3%, 0.08% | 0 | |
| `calm` | 41-43 | 0.0052%, 0.0056%, 0.0010% | 0.14%, 0.27%, 0.02% | 0 | |
| `calm` with a rolling restart, later build | 41-43 | 0.026%, 0, 0.0010% | 1.6%, 0, 0.06% | 0 | |

The first build is 2a279ba, near enough, with the `tile` bundles; the later one has the `parity` bundles. Ten of a rollout's seconds
are its canary.

**What the misses are.** Nearly all are late responses in one or two bursts a run. Cutting the rack off cost 0 to 15 queries, and
killing it 0 to 46. Its *return* cost 150, 165 and 218 in three of the six runs, and at most 8 in the others. Six servers then start
at once on the cores that the frontends use, which I take to be the cause, as with [loading](011-rollouts-are-data.md). The other
bursts fall in seconds with no event in them, and I did not find their cause. One of them, 74 queries in the last second, puts the
first rolling restart above every calm run; the other two are at or below the best calm run.

## The first rolling restart broke a promise
It gave 22, 8 and 8 violations: each frontend broke at least one connection, exactly when its second of draining ended. A draining
frontend reports not ready and answers with `Connection: close`. But the bench's clients asked about readiness only after a failure,
so they kept opening new connections until one met the closed port. No frontend can help such a client. They now ask as soon as they
are told to close, as a load balancer's health check would, and the same seeds give no violation. The lesson for operators is in
`docs/fleet.md`: `--drain-ms` must outlast the balancer's checks.

That change was right, but it left nothing that sends to a frontend late in its drain. `tests/test_drain.py` now does, and it found a
real loss. When the drain ended, a connection whose request had arrived but was still unread looked idle and was closed, and those in
the listener's backlog were reset. With the frontend paused across that moment, 40 of 40 such queries got no response, in each of three
runs. It now accepts its backlog and reads its sockets before it closes any, and answers all 40.

A draining server had the same race one level down: it refused jobs that were sent before its frontends heard. It now offers
nothing but runs what comes for another 250 ms.
