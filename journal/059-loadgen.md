# A verdict that is not ours: MLPerf LoadGen

**Problem.** Every other figure comes from our own load generator. LoadGen's Server scenario draws
its own Poisson arrivals, times them itself, and says whether a latency bound held.

`workloads/loadgen.toml` is a third of `slice`, at the same load and with the same stalls: ten
servers, 1,600 queries a second, 60 ms at the 99.9th percentile. Queries go through the Python
client, and every exact answer is checked. Real processes on eight cores of a busy machine:

```sh
PYTHONPATH=harness .venv/bin/python benchmarks/loadgen.py --seeds 571 572 573 --seconds 30
```

| | seed | verdict | p99 | p99.9 | missed | reconstructed |
|---|--:|---|--:|--:|--:|--:|
| `auto` | 571 | VALID | 42.3 ms | 46.8 ms | 0 of 47,604 | 71 |
| `auto` | 572 | VALID | 42.5 ms | 46.8 ms | 0 of 48,230 | 71 |
| `auto` | 573 | **INVALID** | 47.2 ms | 59.5 ms | 0.067% | 86 |
| `plain` | 571 | INVALID | 42.7 ms | refused | 0.30% | 0 |
| `plain` | 572 | INVALID | 43.2 ms | refused | 0.20% | 0 |
| `plain` | 573 | INVALID | 46.1 ms | refused | 0.34% | 0 |

The third `auto` run had its 99.9th percentile inside the bound, but with too many queries over it
for LoadGen's early-stopping rule to be sure. Both runs of that seed have a higher p99 and late
responses, which suggests that the machine was disturbed. We did not repeat it.

This is not an MLPerf result. The model is ours, and LoadGen's performance mode does not look at
answers, so a reconstruction counts as one. Our own check gave 99.93-99.99% good for `auto`, and
99.66-99.80% for `plain`.

## Choices, and a mistake

- **LoadGen knows no refusal.** Completing a refused query at once would reward refusing, so it is
  completed a second late.
- **A third of `slice`,** because one Python process sends it all.
- The first script started a timer thread for each refusal, from the client's event loop. On
  crowded cores that stalled the loop, which made more refusals, until queries took 15 s. We first
  blamed the client. One thread now serves them all.
