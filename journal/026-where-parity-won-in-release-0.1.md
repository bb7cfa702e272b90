# Where parity wins, and where it does not

*This was a page of release 0.1's benchmarks, and has not been measured since. `benchmarks/sweep.py` is in commit `bdabc1f`.*

**All figures here are simulated** (commit bbc6d13, one seed, 600,000 queries a point, so 0.002% is 12 queries).
The fleet is `slice.toml`'s: 24 servers and 6 spares, each frozen 1% of the time, and a 60 ms deadline. Load is a share of
what the 24 can do. Slower models get more lanes, so that the query rate stays alike.

![Queries missed, by inference time, load and kind of stall](data/026-sweep.png)

- **Up to a third of the deadline, parity is not needed.** There is time to ask again. `resend` missed nothing, and `auto`
  turns parity off: no reconstructions, at most 1.02 inferences a query, and at most 3 misses a point.
- **At 26 ms it barely pays.** `auto` misses fewer than `resend`, but counting wrong labels the two are close, and `resend`
  does a fifth less work.
- **From half the deadline to two thirds, parity wins.** At 65% load and usual stalls, `auto` misses 0.0003 to 0.0013% where
  the better of `hedge` and `resend` misses 0.08 to 0.18%. That is close to `replicate`, on 30 servers instead of 48.
- **At three quarters of the deadline, duplicates win.** Healthy inferences now run late too. `auto` misses 0.07 to 0.16%,
  the least of any policy on 30 servers, but `replicate` misses 0.006 to 0.05%.
- **With servers to spare, copies beat parity on right answers.** About one reconstruction in twenty has a wrong label.
  Where `hedge` can copy nearly every query (50% load, or inference that can be aborted), it gives more right answers at 26 ms,
  and with both, up to 38 ms: 0.002% not good against `auto`'s 0.013% at 32 ms. It runs 1.9 to 2 inferences a query to do so.
- **Long stalls are the easy kind.** Most of the harm is done as a stall begins, and there are fewer of them. These points rest
  on a few dozen stalls each, so they are the least sure.

![The same, counting wrong labels as well](data/026-sweep-good.png)

`parm` looks far worse here, since it answers about one query in six with a reconstruction.

## `auto` against the better of `hedge` and `resend`
Missed, in percent. Bold is a lead of at least a quarter and 0.002 points. By that measure `auto` is nowhere behind.

| | load | 3 ms | 10 ms | 20 ms | 26 ms | 32 ms | 38 ms | 45 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| short stalls (20 ms) | 50% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0003 / 0.0000 | **0.0000 / 0.0025** | **0.0010 / 0.0194** | **0.0048 / 0.0319** | **0.1406 / 0.2315** |
|  | 65% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0003 / 0.0000 | **0.0002 / 0.0144** | **0.0028 / 0.1286** | **0.0048 / 0.2059** | **0.1425 / 0.7438** |
|  | 85% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0000 / 0.0000 | **0.0015 / 0.0180** | **0.0051 / 0.1337** | **0.0093 / 0.2838** | **0.1558 / 1.2946** |
| usual stalls (100 ms) | 50% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0002 / 0.0000 | **0.0002 / 0.0038** | **0.0002 / 0.0201** | **0.0017 / 0.0250** | **0.1118 / 0.2026** |
|  | 65% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0003 / 0.0000 | **0.0002 / 0.0101** | **0.0003 / 0.0841** | **0.0013 / 0.1841** | **0.1022 / 0.6551** |
|  | 85% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0005 / 0.0000 | **0.0003 / 0.0089** | **0.0041 / 0.0807** | **0.0036 / 0.1764** | **0.1228 / 1.0803** |
| long stalls (1 s) | 50% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0000 / 0.0000 | **0.0000 / 0.0028** | **0.0000 / 0.0023** | **0.0695 / 0.1363** |
|  | 65% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0002 / 0.0000 | 0.0000 / 0.0013 | **0.0000 / 0.0083** | **0.0002 / 0.0195** | **0.0671 / 0.4247** |
|  | 85% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0002 / 0.0005 | **0.0000 / 0.0070** | **0.0007 / 0.0207** | **0.0853 / 0.7587** |
| usual stalls, abortable | 50% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0005 / 0.0000 | 0.0000 / 0.0017 | 0.0007 / 0.0025 | **0.0035 / 0.0069** | **0.1164 / 0.1650** |
|  | 65% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0003 / 0.0000 | 0.0000 / 0.0018 | **0.0007 / 0.0158** | **0.0035 / 0.1068** | **0.0989 / 0.5473** |
|  | 85% | 0.0000 / 0.0000 | 0.0000 / 0.0000 | 0.0002 / 0.0000 | **0.0012 / 0.0040** | **0.0005 / 0.0798** | **0.0040 / 0.1759** | **0.1274 / 1.0022** |

## Remake it
```sh
make build
.venv/bin/python benchmarks/sweep.py run --seed 4101    # 588 runs, 26 core-minutes
.venv/bin/python benchmarks/sweep.py report             # the charts and the table
```
Each run is in [026-sweep.jsonl](data/026-sweep.jsonl), and none broke a promise. The simulator has no CPU cost and no
hiccups of the operating system, so real processes miss more: see [the peers](../benchmarks/peers.md) for some.
`hedge` has one tuning for all loads. [One made for half load](026-the-sweep.md) does better there.
