# When to send parity, and when to use it

*Replaced by [72](072-one-rule-for-redundancy.md).*

All figures here are simulated.

## Learning the model's speed

The user gives a deadline and a budget. Everything else follows from how long inference takes, so
each frontend learns that for each version from its last 512 answers.

We need the 99.5th and 99.97th percentiles, but cannot measure them: at that depth the samples are
the stalls that we want to recognise, and at night a frontend has a few dozen samples in all. So we
measure the median and the 90th percentile and extrapolate as a lognormal. A model whose times are
far from lognormal gets badly placed timers, never a wrong answer.

## Parity, or time to ask twice

The *last call* is the last moment at which a new job is 99.5% sure to be in time. If 84% of queries
are answered by then, `auto` sends no parity: it copies the few that are left, and every answer is
exact. For a 60 ms deadline the switch falls at about 24 ms. It is made for each query, so a long
`timeout` gets exact answers from a cluster that codes for everyone else.

| `fast-model` | missed | reconstructed | work |
|---|--:|--:|--:|
| Baseline | 0.0002% | 12.4% | 1.235 |
| `coded` | 0 | 0 | 1.251 |
| `auto` | 0 | 0 | 1.002 |

A model with a long tail of its own (8 ms, sigma 0.8) first fell between the two: no copy is 99.5%
sure, so it got parity alone. Now stragglers are copied whenever they are few, with or without parity.

| | missed | reconstructed | work |
|---|--:|--:|--:|
| Parity alone (`ec8f750`) | 0.023% | 0.60% | 1.23 |
| Copies of stragglers alone | 0.029% | 0 | 1.09 |
| **Both** | 0.004% | 0.03% | 1.33 |

## Sealing

A group's parity leaves when it is full, or at its oldest member's last call. A lone member gets an
exact copy instead. When the model barely fits the deadline there is no safe last call, and we wait
for a share of what the median job would leave:

| share | 40 ms model, 85% load | 45 ms, 85% | 45 ms, 65% |
|--:|--:|--:|--:|
| 0.4 | 0.017% | 0.34% | 0.087% |
| **0.5** | 0.011% | 0.22% | 0.100% |
| 0.6 | 0.010% | 0.22% | 0.131% |

Earlier means smaller groups and more work. Later means parity that is itself late.

## Holding a reconstruction back

| rule | reconstructed on `calm` | on `slice` |
|---|--:|--:|
| The first answer wins (`parm`) | 17.2% | 17.4% |
| Hold until the query is unusually old (baseline) | 0.24% | 0.33% or more |
| **Hold until its server is in trouble, and four fifths of its time has gone** | 0 | 0.17-0.21% |

A query on a healthy server waits for its exact answer until the last moment. One whose server has
gone quiet gets its reconstruction at 46 ms, unless the re-send is back first. Waiting for every
re-send would make a few more answers exact, but would put the 99.9th percentile at 53 ms or more,
which is where `resend` has it.

## What was kept

*Added later.* The seeds and rows were not kept, nor the workloads with a long tail and with 40 and 45 ms models. The losers that
have a commit are the baseline (`f8a2ef6`) and parity alone (`ec8f750`, replaced in `b307fe7`). Copies alone, and the other shares, have none.

[Simulated again](123-replaying-the-first-choices.md) with seeds 12201 to 12203, whose means follow:

| reconstructed | `fast-model` | `calm` | `slice` |
|---|--:|--:|--:|
| `parm` | | 17.3% | 17.3% |
| The baseline | 12.5% | 0.05% | 0.36% |
| **Held until its server is in trouble** (`ec8f750`) | 0 | 0 | 0.21% |

The baseline's 0.24% on `calm` did not come back. The rest did.
