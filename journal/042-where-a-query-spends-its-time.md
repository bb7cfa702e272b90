# Where a query spends its time

**Problem.** Entry 07 measured 150 us a query in a frontend, against a target of 40.

## It depends on the rate

Saturated, the frontend takes 32 to 40 us, because one wake-up and one write serve many queries. We
profiled it on an Intel Xeon virtual machine:

| Share of the frontend's CPU | 25,000 queries/s | 600 queries/s |
|---|--:|--:|
| The kernel | 67% | 59% |
| of which writing to sockets, and waking their readers | 52% | 23% |
| of which going to sleep and waking | 1% | 21% |
| The largest function of ours or a library's | 1.6% | 1.8% |

At 600 queries a second, it made about 2,000 reads, 1,350 writes and 650 timer calls a second. There
is no hot spot, and what is left is the price of a message on a virtual machine.

## What we left alone

- **Tuning the core or the HTTP parser.** No function is worth 2%.
- **Gathering messages for a fraction of a millisecond**, in the frontend or in the server. At 600 queries
  a second there is nothing to gather, and it would spend the deadline. We built it later, as an
  option: see [entry 48](048-fewer-wake-ups.md).

A frontend at Kestrel's rate uses 14% of a core, and fewer, busier frontends cost less for each query.

## A wrong guess about measuring

We meant to find the ceiling with `tailcut bench`, whose checker is the strictest. But it has one thread
for each frontend, and an open loop has no steady state at the ceiling: one hiccup makes it open
thousands of connections. So `benchmarks/saturation.py` uses clients that wait for their answers.
[Both results](../benchmarks/cost.md) are reported, the failed runs too.
