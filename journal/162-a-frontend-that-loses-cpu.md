# A frontend that loses CPU

*[144](144-a-frontend-prices-its-own-cpu.md) mends what is left open at the end.*

**Problem.** On real machines, 14 frontends whose host lost a quarter of its CPU missed 79% for 45 s.

Workloads can now `starve` a frontend or a server, by a cgroup's quota or by a thread that shares its core. The simulator charges no CPU, and says that it leaves the fault out.

## One frontend is fine
`workloads/starved.toml` for 12 s: 3,200 queries a second, about half of a core, with a quarter of the core taken. It missed none in three runs with a neighbour (seeds 13013, 6415, 27472)
and three with a quota (36884, 7613, 35990). So did `b62e2ee`, so this is not the collapse. On a shared machine one run with a neighbour missed 0.03%.

Under a quota the old code kept its second thread, and spent 212 to 220 us on a query where we now spend 171 to 183. That thread is now taken only while the
frontend may use two cores and hardly waits for one, and is given back when it waits half as long as it runs.

## A full machine is the collapse
`benchmarks/starved_host.py` puts frontends at 600 queries a second on one core, and steals a quarter of it. With `b62e2ee` on a shared machine, 6 frontends missed 1%, 8 missed 16% and 12 missed 72%.
Without the thief, 6 missed none.

A query at that rate costs about 220 us, mostly in waking. Once the core is full, each frontend waits for it and then does all that has come, which makes queries cheaper but
later. A query waits twice, to be read and to be heard of, and a 32 ms model leaves 25 ms for both. No frontend has a queue of its own, so nothing is shed. Lateness also makes
frontends send more copies and parity: 1.3 to 1.4 jobs for a query, where they had sent 1.25. We did not run release 0.1 here. It is [cheaper](131-where-the-extra-cpu-went.md), and so presumably stayed short of the edge.

| Missed, %, three runs each, several fleets at a time | 8 frontends | 11 |
|---|---|---|
| `b62e2ee` | 3.3, 3.1, 1.1 | 14, 29, 22 |
| No shedding | 9.2, 0.8, 9.7 | 35, 48, 46 |
| Shed by how late timers fire, and answer that much sooner (`57ccdef`) | 8.1, 4.6, 9.5 | 31, 42, 47 |
| ... without answering sooner | 3.4, 4.0, 2.1 | 51, 37, 43 |
| ... and shedding more | 8.1, 5.6, 3.0 | 45, 53, 49 |

The old code's runs had quieter neighbours, so its row flatters it. In a second series, of 10 frontends, it missed 29, 19 and 9, against 36, 31 and 18.
Shedding by timers halved the late responses and saved no query, since a refusal costs so much of an answer. It was removed, and the final code was not measured here.

**This is not mended.** One thing did help, in a trial on a shared machine: sending no copies or parity while timers were over 3 ms late missed 34, 13 and 12%, against 37, 26 and 30%, with 9 frontends.
The planner would have to count the frontend's CPU among its costs.
