# Servers that run one batch at a time

*Some of these rules were removed by [142](142-a-smaller-core.md).*

All figures here are simulated, and are missed %.

**Problem.** On an accelerator a job does not wait for a lane, but for the next batch. Routing by the emptiest server ignored that, and `auto` missed 0.12% on
`batches`, against 0.073% for `resend` ([64](064-an-honest-benchmark.md)).

## Routing by the next opening
Every message from a server now says when one more job could start, and how many with it. A frontend adds what it has sent since, and picks the soonest.
The same figure serves a server of one lane, where counting jobs took a wait of 1 ms for a whole inference.

The first version was ten times worse than doing nothing, because the server took every batch to last as long as the average one. Jobs were sent to a
batch that was about to end and did not, were turned away, and used up their tries. It now scales by the rows in the batch.

| `resend` on `batches` | missed | seeds |
|---|--:|---|
| The emptiest server | 0.040, 0.060 | 1, 2 |
| The soonest batch, each taken to be average | 0.55, 0.50 | 1, 2 |
| ... timed by its rows, and with eight tries for five | 0.016, 0.018, 0.016 | 1-3 |

## Dedicated parity servers, or mixed
A parity query cannot share a batch with queries, so on a mixed server it takes the turn of a whole one. We expected one server in five, kept for parity,
to win (718ea23). It lost everywhere: the queries' batches grow on the four that are left, and there are fewer openings to choose from. Seeds 31 to 33:

| | | mixed | dedicated |
|---|---|---|---|
| `batches` | `auto` | 0.013, 0.019, 0.012 | 0.020, 0.022, 0.029 |
| | `coded` | 0.0055, 0.0076, 0.0056 | 0.011, 0.017, 0.015 |
| `fixed_share=1` | `auto` | 0.098, 0.11, 0.11 | 0.17, 0.14, 0.15 |
| | `coded` | 0.093, 0.11, 0.098 | 0.11, 0.14, 0.12 |
| `median_ms=34` | `auto` | 0.18, 0.18, 0.19 | 0.24, 0.19, 0.25 |
| | `coded` | 0.24, 0.19, 0.23 | 0.33, 0.27, 0.33 |

On the same seeds `resend` missed 0.015, `hedge` 0.29, `plain` 0.40 and `parm` 4.3. Every server takes either role.

## `coded` beats `auto` here, and we left it
`auto` counts a parity query as a whole batch, and so sends few. `coded` misses less than half as many on `batches`, for a `cost` of 1.66 against 1.02.
Counting parity as one job made `auto` do the same (0.0095 on seeds 31 and 32, against 0.016), but with a 30 ms batch it then missed 0.40 against 0.060.
We kept the careful estimate.
