# The budget for extra work, and overload

*Replaced by [72](072-one-rule-for-redundancy.md).*

All figures here are simulated, and are means of two seeds.

## A share of lanes, not of queries

The obvious budget is a quarter of an extra job for each query. It fails twice. At night no group
fills, so cover needs a whole copy, on servers that are 99% idle. At peak, full groups spend exactly
all of it, so every partial group would leave another with none.

What the user has bought is spare servers. So servers report the share of their lane time that goes
to redundant jobs, and frontends keep that within the spares' share: a fifth, for `--spare 0.25`.
No frontend needs to know about the others. `night` does 1.46 inferences a query and `slice` 1.25.

## What we guessed wrong

The first version refused any query whose expected wait was unsafe. With a 40 ms model at 85% load
`auto` then missed 0.33%, and **`resend` only 0.18%**: parity filled the servers, and we refused
queries to make room for it. We took that to mean that parity should be shed sooner. It should not.

The refusals came from bursts that last a few milliseconds. A query that waits one out is usually in
time, and its group covers it if not. So a query now takes a risky queue, unless servers have been
over 95% busy for the last 100 ms or so. With that in place, shedding *later* was better everywhere:

| cover falls from all to none between | 32 ms model, 85% load | 40 ms | 45 ms | answers a second in `overload` |
|---|--:|--:|--:|--:|
| 75% and 90% busy | 0.042% | 0.102% | 0.68% | 9,040 |
| 80% and 92% | 0.024% | 0.066% | 0.57% | 9,040 |
| 85% and 95% | 0.011% | 0.040% | 0.43% | 9,035 |
| **90% and 97%** | 0.002% | 0.017% | 0.34% | 9,031 |

We also tried keeping each server's last free lane from redundant jobs, a one-line change. It moved
these figures by less than the seeds do, in both directions, so it was not kept. Nor was
sending parity only to a free lane, which doubled the misses with the 40 ms model (0.011% to 0.023%).

## Overload

Past saturation there is no parity, and a query is admitted only to a queue that it is sure to
survive. The rest are refused at once, or after the round trips that it takes for servers to turn
them away. The baseline gave about 6,500 answers a second of a possible 9,300, and some refusals
took the whole deadline.
