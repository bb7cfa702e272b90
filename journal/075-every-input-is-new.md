# Every input is new

*The limit of two servers was replaced by [140](140-strikes.md).*

Figures are simulated, and are missed %.

**Problem.** Workloads repeated their images. An input that has been answered is free of [the two-server rule](081-poison.md), so most queries could try a third
server, which a real upload never can. On seeds 7501 to 7505 that made `slice`, `storm` and `night` look about three times better than they were.

## Making them new (010016e)
- **`sim`** tells inputs apart by the whole query.
- **`bench`** writes each query's id in dark shades over the first ten values of its tensor, and the checker runs the model once for every query.
  Flipping low bits would have stopped a frontend packing a float tensor into pixels. Taking images in turn would have ignored `image_zipf`.
- **Photos still repeat,** as a JPEG cannot be changed cheaply in a way that surely reaches its pixels. So do split runs unless asked, since each answer would add 40 bytes to the record.

## A query follows its parity (112f350)
We meant only to teach the plan that a member has no third server. Traces of the misses showed something better: most were a silent member whose parity was
late, or whose group had lost two. The parity's server has had that input already, so the query can be sent again *there* and still reach only two.
It must find a free lane: on a batch server it would otherwise wait behind its own parity. The plan now counts on that re-send, except where that server stalls too.

Means of seeds 7501 to 7505, or 7520 for `night`. The last columns have entries [76](076-where-the-plan-was-wrong.md) and [77](077-small-batches-and-familiar-servers.md) too.
Rows: [075-new-inputs.jsonl](data/075-new-inputs.jsonl).

| | limit | repeats, 010016e | new, 010016e | new, d078a6c (worst) | heartbeats a query, before and after |
|---|--:|--:|--:|--:|--:|
| `slice` | 0.002 | 0.0011 | 0.0037 | 0.0017 (0.0038) | 1.15, 0.90 |
| `lean` | 0.01 | 0.0006 | 0.0007 | 0.0025 (0.0035) | 1.15, 0.75 |
| `no-spares` | 0.005 | 0.0008 | 0.0023 | 0.0019 (0.0038) | 1.17, 0.88 |
| `costly-parity` | 0.005 | 0.0056 | 0.013 | **0.0070** (0.0084) | 4.1, 2.7 |
| `crowded` | 0.1 | | 0.13 | **0.12** (0.14) | 8.5, 5.9 |
| `batches` | 0.02 | 0.016 | 0.013 | 0.0074 (0.010) | 2.4, 2.4 |
| `storm` | 0.05 | 0.011 | 0.040 | 0.025 (0.026) | 4.9, 2.7 |
| `night` | 0.02 | 0.0096 | 0.027 | 0.010 (0.028) | 2.5, 1.9 |
| `uneven` | 0.02 | | 0.0035 | 0.0018 (0.0027) | 1.10, 0.82 |
| `rack-loss` | 0.03 | | 0.0033 | 0.0013 (0.0028) | 1.15, 0.88 |
| `rollout` | 0.03 | | 0.0038 | 0.0022 (0.0030) | 1.16, 0.89 |
| `fast-model` | 0.005 | | 0.0001 | 0.0003 (0.0007) | 0, 0 |

`lean` got worse, and we did not find out why. `slice` has little margin: 28 more seeds averaged 0.0012%, and twice the heartbeats did not lower that.
