# The baseline

Commit `f8a2ef6`. Later versions are measured against it.

Its `auto` has subsets, load-aware routing, sealing by deadline and held reconstructions, with ParM's
tile code. It does not notice stalls, re-send, shed parity, or adapt to a fast model.

## Figures

`tailcut bench workloads/slice.toml --policy P --seed N` for seeds 11, 12 and 13, on real processes.
The three policies ran side by side on 8 cores of a busy 32-core virtual machine. No run had a
violation.

| policy | missed | good | reconstructed | p99.9, ms | work |
|---|---|---|---|---|--:|
| `auto` | 0.0052%, 0.0052%, 0.0038% | 99.916%, 99.927%, 99.928% | 0.41%, 0.38%, 0.31% | 47.1, 47.0, 46.2 | 1.249 |
| `parm` | 0.075%, 0.038%, 0.031% | 96.43%, 96.54%, 96.48% | 17.4%, 17.3%, 17.3% | 55.3, 51.2, 50.9 | 1.240 |
| `plain` | 0.33%, 0.30%, 0.26% | 99.67%, 99.70%, 99.74% | 0 | missed | 0.999 |

The bar was 0.1% and a third of `plain`.

## What it got wrong

`slice` flatters it. The first simulation of the other workloads (just before the routing fix in
[entry 20](020-routing.md)) showed where the work was:

| workload | simulated | cause |
|---|---|---|
| `storm` | 0.72% missed | It kept feeding frozen and slow servers, so groups lost two members. |
| `fast-model` | 12% reconstructed | It held a reconstruction until the query was unusual, not until time was short. |
| `overload` | 6,200 answers a second of 9,300 | Parity took a fifth of the lanes, and accepted queries aged in queues. |

## What was kept

*Added later.* The rows of seeds 11 to 13 were not kept, nor the seeds and rows of the first simulation, whose code was `d464444` or near it.
The baseline ran again on real processes with seeds 7101 to 7103: [`015-baseline.jsonl`](data/015-baseline.jsonl).

[Simulated again](123-replaying-the-first-choices.md) with seeds 12201 to 12203, whose means follow: on `slice`, `auto` missed 0.006%, `parm` 0.060%
and `plain` 0.31%, and `fast-model` had 12.5% reconstructed. `storm` missed 0.25%, with the routing fix that the 0.72% above lacks.
