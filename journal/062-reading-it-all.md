# Reading it all: four states that never recovered

**Problem.** The tests, the simulator and the checker all play the faults that we thought of: kills,
freezes, cuts and slowness. So we read the core, the drivers, the wire and the fleet afresh, asking of
each piece of state what would clear it. We found no wrong answer, and no query with two responses or
none. We found four ways to stay down. Each has a test that failed first.

| What happened | Why | Fix |
|---|---|---|
| One server in four failed every job at once, and 582 of 1,000 queries were refused. | A server that holds no jobs looks emptiest, so it drew the traffic, and re-sends ran out of budget. | After three failures in a row it gets only probes. All 1,000 are answered. |
| A frontend's clock stood still, as in a suspended VM, and servers turned all its jobs away. | They looked stale, and the estimate of its clock could drift by only 1 in 1,000: a second's pause would last 17 minutes. | A delay that holds steady for 200 ms is a change of clocks. |
| The model slowed while most servers were out, and the rest stayed suspect. | Timing is relearned when most links are suspect, and links that were down counted too. | Count only those that serve the version. |
| After many abandoned dials, a new link did not come up in a minute. | A `select!` pattern skipped an aborted dial, and with it that branch until the next wake-up. A long partition leaves many. | Match every result. |

## Options that we passed over

- **Suspect a server at its first failure.** One query that no model can run visits five servers, and
  would put all five under suspicion.
- **Trust the clock again after any second of late jobs.** Two freezes in a row look like that. A
  backlog's delay changes as it is read, and a clock's does not.

## What it changed

`tailcut sim` on `slice`, `storm` and `night`, seeds 6201-6203: eight of the nine summaries are the same
to the byte. The ninth has the same misses, and two inferences fewer. That is also why the simulator had
not found these: its models never fail, and its clocks never stop.

To look for more, `crates/core/tests/frontend/recovery.rs` plays odd queries against servers that drop,
fail, lie and vanish at random. Afterwards no task, group or timer may be left, and every server must be
trusted again. 300 seeds under each of the seven policies found nothing, and the suite keeps ten.

## Left as it is

A link is reopened when one of its jobs is 2 s past its deadline, even if the server is pulsing. With a
model that takes longer than that, one client's short timeout costs the other jobs on that link a re-send.
