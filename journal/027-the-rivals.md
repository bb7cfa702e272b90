# The rivals, tuned as their advocates would

A comparison is worth only as much as its losers. All of them but `parm` share `auto`'s subsets,
routing and admission. Figures are simulated, on `slice`, and are means of three seeds.

## `hedge`

The textbook hedge waits for the 95th percentile. With a 32 ms model that copy cannot be back by
60 ms, and `hedge` is then just `plain`. It has to go at the last call, 15 ms in, when no query has
been answered, so it copies every one that the servers have room for.

| copy sent at | copies stop between 75% and 90% busy | 85% and 95% |
|---|--:|--:|
| **The last call** | 0.138% | 0.235% |
| 5 ms later | 0.146% | 0.218% |
| 10 ms later | 0.210% | 0.209% |
| 16 ms later (never in time) | 0.301% | 0.301% |

After admission stopped refusing in short bursts ([entry 23](023-the-budget-and-overload.md)), the
best on `slice` was 0.11%, with `auto`'s own limits of 90% and 97%. But the sweep showed that setting
missing 0.35-1.0% at 85% load, worse than no hedging at all. Its copies now stop between 80% and 90%:
0.13% on `slice`, and 0.25% at 85% load, where `plain` misses 0.30%. It is not held to the 25% budget,
and does 1.6 inferences a query. With a fast model it copies at twice the overdue time, and does very
well.

## `resend`

It has nothing but early warning, so it may use any number of messages.

| a pulse every | pulses a query | missed |
|---|--:|--:|
| 7.7 ms | 2.6 | 0.091% |
| 3.8 ms | 5.8 | 0.081% |
| **About 2.5 ms**, the least that the network's jitter allows | 8.3 | 0.073% |

No rate can save a job that freezes more than 25 ms into its run. That floor is what parity is for.

## `replicate`

Both copies leave at once, for different racks, on twice `servers`. It also has `auto`'s pulses and
re-sends, as anyone who paid for that hardware would want.

## `parm`

As published: random servers, full groups only, and the first answer wins. It does get our rack rule
and version check, since the promises hold under every policy.

## What was kept

*Added later.* The seeds and rows were not kept. One loser has a commit: the hedge that stops between 90% and 97% (`ec8f750`,
replaced in `f2a3436`). All the rivals have run on real processes since, with their seeds and rows: [`027-earlier.jsonl`](data/027-earlier.jsonl).

[Simulated again](123-replaying-the-first-choices.md) with seeds 12201 to 12203, whose means follow: that hedge missed 0.14% of `slice`, not 0.11%, and
the one that replaced it 0.12%. `resend` missed 0.091% with a heartbeat every 7.7 ms and 0.074% as chosen, as above.
