# An honest benchmark: parity pays its real time

**Problem.** `bench` and `sim` charged a parity query as one inference, while the demo's parity model took 1.45. Every server was also
as quick when full as when idle, no job was smaller than another, and only whole servers stalled. `auto` had been tuned in that world.

## What changed (ad8deef)
The [workload format](../workloads/README.md) gained `parity_cost`, `fixed_share`, `crowding`, two speeds, `batches`, stalls of racks,
frontends and the model alone, and the figure `cost`.

- **One formula,** `Service::time`, is called by the simulator and by a real server's injected delay. Two copies would have drifted.
- **A batch is the core's business.** We could have gathered batches in each driver. But then the server's estimate of its queue would
  be wrong, and the simulator would not run production code. `Server::with_batches` is the same for a real device: `--batches`.
- **A stall of the model stops a clock.** Each job is due at a reading of that clock, so one that was running and one that starts
  during the stall both come out right, with no list of jobs to put off.
- **`cost` survives SIGKILL** as `work` does. The work log was a byte appended for each inference. It is now four totals, rewritten in
  place once a turn, and a restarted server adds to what it finds. A batch's time counts once, so a query's own time is its share of one.
- **A manifest with no sizes is taken at 1.45,** and not at 1: the only such parity models that we timed took that.

With `--set service.parity_cost=1`, `slice` on seed 1 gave the counts that bc3ff6e gives: 668 reconstructed and 4 refused.

## Do real servers follow the formula?
`loadgen.toml` at 1,000 queries a second for 8 s, under `parm`, which spends the same whatever it sees. Medians of seeds 6411 to 6413,
on three cores of a busy machine. The first row sets the parity's cost, and the others take the remade demo bundle's 1.06.
Rows: [064-formula-real-and-simulated.jsonl](data/064-formula-real-and-simulated.jsonl).

| `--set` | p50 ms, real | simulated | `cost`, real | simulated | reconstructed, real | simulated |
|---|--:|--:|--:|--:|--:|--:|
| `parity_cost=1.45` | 32.9 | 32.5 | 1.345 | 1.356 | 63 | 72 |
| `fixed_share=0.1` | 32.6 | 32.4 | 1.251 | 1.260 | 908 | 944 |
| `crowding=0.5` | 31.9 | 31.6 | 1.246 | 1.255 | 1,238 | 1,274 |
| A fifth take 1.5 times as long | 34.4 | 33.4 | 1.252 | 1.259 | 1,239 | 1,300 |
| `batches`, as in `batches.toml` | 29.2 | 27.5 | 1.394 | 1.400 | 1,331 | 1,365 |
| The model stalls 5% of the time | 33.3 | 32.7 | 1.215 | 1.227 | 1,099 | 1,087 |

They agree to 1% on `cost`. Real batches are 1.7 ms slower: the real model runs for every row before the delay starts, and a query
that waits for the batch before it pays that twice. We did not measure that cause apart.

## Where the policy of bc3ff6e stands
Simulated at ad8deef, with that policy and its demo bundle. Missed %, median of seeds 6401 to 6403, with the range for `auto`.
Rows: [064-unkind-before.jsonl](data/064-unkind-before.jsonl).

| | servers | `auto` | its `cost` | `resend` | `hedge` | `plain` | `coded` |
|---|--:|--:|--:|--:|--:|--:|--:|
| `slice` | 30 | 0.012 (0.010 to 0.013) | 1.36 | 0.085 | 0.13 | 0.34 | 0.012 |
| `costly-parity` | 30 | 0.0097 (0.0076 to 0.012) | 1.36 | 0.085 | 0.13 | 0.34 | 0.0097 |
| `lean` | 20 | 0.13 (0.13 to 0.14) | 1.00 | **0.081** | 0.46 | 0.38 | 0.13 |
| `no-spares` | 24 | 0.15 (0.13 to 0.15) | 1.00 | **0.090** | 0.28 | 0.34 | 0.15 |
| `crowded` | 30 | 3.5 (3.5 to 3.5) | 1.24 | **0.14** | 3.8 | **0.38** | 3.5 |
| `batches` | 30 | 0.12 (0.11 to 0.14) | 1.17 | **0.073** | 0.25 | 0.35 | 0.67 |
| `frontend-stalls` | 30 | 0.92 (0.82 to 1.0) | 1.36 | 0.97 | 1.1 | 1.2 | 0.92 |
| `photos`, at 11 ms and a `sigma` of 0.1 | 15 | 1.5 (1.4 to 1.5) | 1.47 | **0.10** | 1.6 | **0.44** | 1.5 |
| `kestrel-uneven` | 750 | 0.68 (0.65 to 0.71) | 1.27 | | | | |
| `kestrel-lean` | 500 | 0.12 (0.12 to 0.12) | 1.00 | | | | |
| `kestrel-everything-stalls` | 750 | 0.92 (0.90 to 0.93) | 1.36 | | | | |
| `kestrel-tenfold-uneven`, its first 5 s | 7,500 | 0.79 (0.79 to 0.86) | 1.29 | | | | |

Bold is better than `auto`. The worst frontend missed 5.3% in `kestrel-uneven`, and up to 22% at ten times the size. No promise was broken.

- **`slice` was flattered.** It missed 0.0014% on seed 1 when parity cost 1, and 0.010% at 1.45.
- **With no spares it sends no parity, and is still worse than `resend`.**
- **Where extra work slows the rest, or takes a server's only lane, it is worse than doing nothing.**
- Figures from before this entry, [the sweep](026-the-sweep.md) among them, are for a `parity_cost` of 1.

```sh
benchmarks/matrix.py run slice unkind --mode sim --policies auto,resend,hedge,plain,coded --seeds 6401,6402,6403 --out runs/a.jsonl
```
