# A client that moves on from a frozen frontend

*Replaced by [100](100-receipts.md): the Python client now runs a proxy.*

**Problem.** Parity covers servers. Nothing covers a frontend but its client, and a frontend that
works on a 32 ms query is as silent as a frozen one.

`benchmarks/client.py` on `workloads/frontend-faults.toml`, seeds 561-563, about 20,000 queries
each, on eight quiet cores. Every exact answer was checked, and every query had one outcome.

| | missed | CPU a query, with the script's own |
|---|--:|--:|
| Keep to the frontend drawn, and enforce the deadline | 9.48%, 9.60%, 9.36% | 298-325 us |
| Leave a frontend when a query on it times out | 0.236%, 0.248%, 0.240% | 291-333 us |
| **Ping after 6 ms of silence, and move its queries after 6 more** | 0.096%, 0.101%, 0.110% | 343-366 us |

Pings are the default, and `patience=None` keeps the second row. Sending each query to two
frontends was not built: it doubles the fleet's work, which is what tailcut exists to avoid.

What is left is about four queries for each of the five faults. A frontend holds about eight, and
one that is older than about 13 ms when the freeze begins cannot be noticed and run again within
60 ms. So the client does not make frontend faults free. It makes their cost independent of how
long they last.

## What we got wrong

The first version closed a query's connection at its deadline, and suspected that frontend. On a
crowded machine the client itself is what is late, and it then spent its CPU on new connections and
sent queries whose time was gone. Now a spent query is never sent, an unwanted response is awaited
for a second, and only a frontend that has been silent is suspected. We changed this on seeing 14%
missed in one run on crowded cores, and did not measure the change by itself.

HTTP is parsed by httptools on asyncio's own transports, with no HTTP client library between. The
client needs to know when any byte last came from a frontend, and to choose the connection itself.
