# 7002. A pause looked like an empty fleet

**Found by** earlier rounds, which left four expected failures.

**How it showed.** Once all servers had paused for 2 s, a query with under 8 s was refused at once. Any order refused those that did wait, and a frontend that started during the pause refused all. One that was cut off kept a proxy's query for 8 s, or to its deadline.

**Cause.** A frontend counted only open links, and made up for that with a timer of 8 s that only the closing of its last link began.

**Fix.** A link that is down keeps why: its server is silent, its machine is out of reach, or it has ended. A query with 250 ms to spare waits while some such server has not ended, has not left the store, and was not last seen without the version. A connection that gets no greeting is followed by the next at once. An order refuses only the queries of a version that it leaves no traffic. If every machine is out of reach, a proxy gets its query back after a third of its time, or 8 s.

| Not chosen | Why |
|---|---|
| Hand a proxy's query back after a second, whatever the reason | A proxy moves only a few refused calls. In a pause of every server it would refuse the rest, which could have waited. |
| Hold hasty queries too | They would gain only in the last moments of a pause, and lose the chance of another frontend. |

**Test.** The four expected failures are plain tests. `lab/sim/tests/pauses.rs` pauses every server for 1 to 12 s, in 120 runs, and allows no miss among the queries that have a second left at the end. It also looks for refusals just after a pause of 1 s, which had been reported, and finds none.

**Cost.** If whole machines vanish, a patient query is refused at its deadline or when their leases end, and not at once. A paused server's machine takes a connection a second from each frontend, where it took one in two seconds.

**Left.** A query with under 250 ms is refused at once while no link is open. One that waits is sent up to 100 ms after a server is back. A frontend that is cut off by something that still acknowledges its packets keeps a proxy's query as before.
