# Small batches, and familiar servers

*Some of these rules were removed by [142](142-a-smaller-core.md).*

Figures are simulated unless they say otherwise, and are missed %. The sweeps ran on working copies of 112f350.

## The soonest batch is not the quickest
Every job went to the batch that opened first, and made it slower for all. A server already reports how its time grows with its rows, so a batch is now ranked by its wait
plus a toll for each job that is booked. On `batches` (seeds 1 and 2) a toll of 0, 1 and 4 times the growth missed 0.025, 0.0057 and 0.0047. We took 1.5.

`auto` then missed 0.0074 against 0.0044 for `resend` (seeds 7501 to 7505). It counted on a late parity query to rescue a stalled job, and so asked for fewer heartbeats,
but parity needs a batch of its own. Expecting that to fail gave 0.0049 (7501 to 7508; 370e1cd), which is level with `resend` and no better.
Before that last change, two 30 s runs on real processes missed 0.0055 and 0.011 (seeds 5 and 7601), and `resend` 0.011 (7601).

## A server that was just heard from
Routing counted a frontend's own jobs twice, so it favoured servers that it had no jobs on. Those are the ones that may have frozen unseen, and each must start heartbeats.
Now a server that has not been heard from for an inference's time ranks as a quarter fuller. Seeds 1 and 2, or 1 to 24 for `night`, with heartbeats a query in brackets:

| | `night` | `crowded` | `storm` |
|---|--:|--:|--:|
| Own jobs count twice | 0.022 (2.5) | 0.128 (8.5) | 0.022 (4.4) |
| Once | 0.019 (2.5) | 0.137 (7.9) | 0.026 (4.3) |
| ... and unheard is a quarter fuller | 0.010 (1.9) | 0.126 (6.6) | 0.026 (4.0) |
| ... and old reports fade in 16 inferences, not 4 | 0.015 (1.9) | 0.131 (5.2) | 0.027 (3.4) |
| Own jobs count half | 0.010 (1.8) | **0.197** (3.3) | 0.024 (2.4) |

We took the third, with a fade of 8. The last saves most messages, but unbalances servers that slow as they fill.
