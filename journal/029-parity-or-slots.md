# `parity` or `slots`

Both send one extra query for a group of four, to the same small network. `parity` is an erasure code: its decoder needs the other
three outputs, so it covers one loss. `slots` gives an output for each member, so it covers any number, and is really a cheap backup
model. Their labels are about equally good ([entry 32](032-accuracy-and-confidence-measured.md)). What does the second loss cost?

`auto` at `f62860d`, median (range) of seeds 7101 to 7103, no violations. The real runs had 4 cores each of a busy machine, side by
side, or 8 in turn for `uneven`. Noise hits them, so the simulator's figure is beside each.

| | code | missed % | simulated | good % | reconstructed % | work |
|---|---|--:|--:|--:|--:|--:|
| `slice` | `parity` | 0.0010 (0 to 0.0345) | 0.0014 | 99.992 | 0.22 | 1.25 |
| | `slots` | 0.0042 (0 to 0.0335) | 0.0007 | 99.989 | 0.23 | 1.25 |
| `storm` | `parity` | 0.0177 (0.0173 to 0.0324) | 0.0191 | 99.947 | 1.07 | 1.26 |
| | `slots` | **0.0049** (0.0042 to 0.0080) | **0.0045** | **99.965** | 1.10 | 1.26 |
| `uneven` | `parity` | 0.0017 (0.0015 to 0.0124) | 0.0006 | 99.992 | 0.24 | 1.27 |
| | `slots` | 0.0244 (0.0008 to 0.0408) | 0.0002 | 99.969 | 0.24 | 1.27 |

**When stalls are rare, real processes cannot tell them apart.** Two losses in a group are rarer than the machine's own pauses.
**When losses come together, `slots` misses about a quarter as many,** on every seed.

**On `uneven`, `slots` missed more on real processes, and fewer in simulation.** Those runs were not side by side, and
302 of its 317 misses were late responses, so we suspect the machine. We did not repeat them on a quiet one.

`parity` stays the default because it is the design that tailcut promises, it meets every target, and its parity output is half the
size. That is a choice of design, and these figures do not force it. If your servers tend to stall together and you do not need an
erasure code, train `slots`:

```sh
tailcut train --model demo/bundles/1/model.onnx --data /usr/share/datasets/fashion-mnist \
    --name fashion --version 1 --code slots --out runs/slots
benchmarks/matrix.py run slice storm uneven --policies auto --seeds 7101,7102,7103 \
    --options=--bundle=runs/slots --out runs/slots.jsonl
```

The runs are beside this entry: [`parity`](data/029-code-parity.jsonl), [`slots`](data/029-code-slots.jsonl) and [the simulated ones](data/029-simulated.jsonl).
