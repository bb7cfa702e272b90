# 2150. A reservation is watched, as a job is

**How it showed.** An independent test of the core at 5ad347da paused one of three servers while it held no job. A quiet frontend refused 12% to 23% of its live queries, and its background work stopped, with two servers idle.

**The cause.** A frontend reserves only as many lanes as it needs, and one server's can be enough. Alarms watched jobs alone, so that server was never suspected.

**The fix.** A server whose grant is late is pinged, and its lanes stop counting, so others are asked at once. If it does not reply within a round trip and the usual grace, it is silent. After 2 s its link is opened afresh.
The ping waits for an eighth of the job's slack, 100 ms at most, from when the server's own report says that a lane opens. We chose pings over heartbeats for reservations, since servers of 0.4 answer them already, and a reservation that no job waits for then costs nothing.

**The cost.** One small message each way for a server that is later than it said.

**The tests.** The first two in `crates/core/tests/frontend/waiting.rs`.
