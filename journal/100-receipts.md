# Receipts: another frontend collects the output

**Problem.** A query passes one frontend and one server, and only the server was covered. With frontends frozen 1% of the
time, `frontend-stalls` missed 0.7 to 1% under every policy. [The Python client](057-a-client-that-moves-on.md) moved young
queries, but a 32 ms model cannot be run again for one that is 25 ms old. At the start of each freeze about 20 queries are
inside the frontend. That is 0.24% of all queries, and the target was 0.01%.

## The two designs

- **Receipts.** The frontend says at once where the job went. The server keeps the output, and another frontend collects it.
- **Moving** (commit `2037ffd`, removed in `f28d55e`). No receipts. The client pings every 4 ms, or every 2 (*hasty*), for as long
  as a query is open. A query that moves is answered anew, by a small parity query if there is no time for the model.

Simulated with that commit, seeds 10011-10013, missed %. The rows are in [data/100-clients.jsonl](data/100-clients.jsonl).

| | stock client | moving | hasty | **receipts** |
|---|--:|--:|--:|--:|
| `frontend-stalls` | 0.68, 1.00, 0.80 | 0.078, 0.071, 0.083 | 0.067, 0.055, 0.068 | **0.0021, 0.0024, 0.0038** |
| ... where a small job is quick (`fixed_share = 0.1`) | | 0.0038, 0.0028, 0.0056 | 0.0024, 0.0035, 0.0031 | **0, 0.0003, 0.0021** |
| `frontend-kills`, queries lost | 194, 178, 194 | 55, 53, 46 | 48, 52, 50 | **7, 8, 5** |
| ... where a small job is quick | | 1, 0, 0 | 2, 4, 3 | **0, 0, 0** |
| `kestrel-everything-stalls` | 0.97 | 0.096 | 0.074 | **0.0021, 0.0024, 0.0027** |
| `overload`, one seed | 32.78 | 32.78 | | 32.77 |
| Pings for each query | 0 | 6.4 | 9.9 | **0.02** |

`slice` itself missed 0.0010, 0.0024 and 0.0010. At Kestrel's size the first three ran for 8 s on one seed, and receipts for the full minute.

Moving is better than we guessed where small jobs are quick, as on a CPU. But its answers there are reconstructions, it needs a
parity model, it loses a quarter of the queries on an accelerator, and it pings three hundred times as often. Receipts give exact
answers for any model. They also make a false alarm cheap, and let the client wait until 40 ms before it so much as pings. Moving
remains as what happens without a receipt.

**Not built: the frontend's core inside the caller.** It would miss what `slice` does, by definition. But every caller would need the
cluster's certificates, the bundles and links to servers, and a caller with 20 queries a second fills no groups and learns no times.

## What a receipt is

We first meant to sign one that named a job. That needs a key shared by all frontends, and the collector would still have to trust that
the job was this request's. Instead the request is sent again with its receipt, and outputs are kept under a keyed BLAKE3 of tenant,
bundle, row and input. The key is the receipt's random secret, and the servers that it names are only places to look. A wrong receipt then
cannot give a wrong answer, and a request that finds nothing is just run. The price is a hash for each proxied row, and decoding a moved
photo twice. It also holds the version, or a canary's draw would differ on the second frontend.

**The collector seldom has a link to the server:** each of 200 frontends knows a few dozen of 750. Sending the client to a ring neighbour
would need it to be connected to those, and they may share a machine with the frontend that failed. So the collector dials, on links of
its own, which cost three round trips and do not touch routing. Every job sent adds to the receipt, so one that was re-sent is found too.

## On real processes

At `8aaf9f3` on a quiet 32-core machine, seeds 10001-10003, with no violations:

| | stock client | proxy |
|---|--:|--:|
| `frontend-stalls`, missed % | 0.73, 0.87, 0.94 | **0.0024, 0.0017, 0.0021** |
| ... `work` (`slice`: 1.253) | 1.251 | 1.253, 1.252, 1.253 |
| `slice`, missed % | 0.0024, 0.0014, 0.0021 | |
| `frontend-kills`: held by the ten that died, and all queries lost | 196, 220, 211 | **5, 5, 9** |
| Twice the capacity for 5 s: refused | 54,889, 54,047, 54,165 | 54,871, 54,083, 54,160 |
| ... missed in the four seconds after | 0, 0, 1 | 1, 0, 0 |
| A frontend's CPU for each query | 228-233 us | 269-276 us |

The 5, 5 and 9 include what server stalls cost anyway, which was 1, 1 and 4 with stock clients.

```sh
tailcut bench workloads/frontend-stalls.toml --client tailcut --seed 10001
```
