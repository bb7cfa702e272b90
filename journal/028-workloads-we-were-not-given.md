# Workloads we were not given

A policy tuned on nine files may have learned the files. So we changed one thing at a time in
`slice.toml` and ran `auto` against its two best rivals. Figures are simulated: the mean share missed
over two seeds of 25 s, at commit `ec8f750`.

| change | `auto` | `resend` | `hedge` |
|---|--:|--:|--:|
| No spread in inference time | 0.001% | 0.063% | 0.074% |
| Sigma 0.25 | 0.074% | 1.13% | 0.67% |
| A 20 ms model, sigma 0.4 | 0.009% | 0.42% | 0.054% |
| An 8 ms model, sigma 0.8 | 0.023% | 0.62% | 0.037% |
| A 10 ms model, 20 ms deadline | 0 | 0.046% | 0.45% |
| A 60 ms model, 100 ms deadline | 0.004% | 0.16% | 0.25% |
| 96 servers of one lane | 0.012% | 0.11% | 0.52% |
| 6 servers of 64 lanes | 0 | 0.067% | 0.043% |
| One frontend | 0.002% | 0.064% | 0.083% |
| 64 frontends | 0.027% | 0.063% | 0.20% |
| Two frontends killed | 0.031% | 0.094% | 0.16% |
| Albums of 12 | 0.071% | 0.094% | 0.38% |
| Two racks, and one dies | 0.018% | 0.087% | 0.80% |
| A rack 1.5 times slower | 0.003% | 0.24% | 0.32% |
| Every server 1.3 times slower | 0.004% | 0.15% | 0.21% |
| Stalls of 8 ms, 3% of the time | 0.002% | 0.16% | 0.16% |
| Stalls of 2 s, 5% of the time | 0 | 0.018% | 0.11% |
| From 300 to 5,500 queries a second in 50 ms | 0 | 0.063% | 0.47% |
| 10% spare | 0.040% | 0.060% | 0.34% |
| No spares | **0.096%** | 0.061% | 0.69% |

## What it changed

- The long-tailed model showed a gap between parity and copying ([entry 22](022-when-to-rebuild.md)).
- 64 quiet frontends each asked for their fastest pulses, 9.6 a query in all. Halving that rate
  halved the messages, and `night` still misses only 0.004%.

## What it did not

- **With no spares, choose `resend`.** `auto` then has no parity, and still asks for few pulses.
  Having it pulse faster whenever parity is shed would multiply its messages eightfold just when a
  fleet is in trouble, so we left it.
- **Many quiet frontends are the costly way to buy parity.** Their groups are small, and the budget
  runs out. Fewer, busier frontends fix that.
- **Large albums** overflow the fleet for a moment. We tried three limits on how long redundant jobs
  may queue, and none helped.
