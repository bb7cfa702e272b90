# 1821. Jobs under way count like reports

[Quarantine on reports](1640-quarantine-on-reports.md) lost five bounds that release 0.3 kept, as [its check](1720-workers-kernels-and-quarantine-checked.md) found. We did not want strikes back: they hashed every input, and refused thousands of good ones in a large fleet's warm-up.

| | Before | Now |
|---|--:|--:|
| Jobs for an input that hangs, sent each second, at first and in five minutes | Up to 12 and 8, or 28 and 30 | 4 and 4 |
| Backends of 16 that copies of one input crash | No bound | At most 4 |
| The same for one request of different harmful rows | No bound | At most 14 |
| The same for a tenant with a new harmful input each second | No bound | At most 6 in 20 s |
| The wait of a good input that was on three lost backends | 60 s | 3 s |
| Jobs for 256 equal rows | 256 | 3, and a parity query |

## One rule for copies and hangs
An input has three jobs until it is answered. Reports use them up, and so do jobs under way. Further copies wait, and share the first output. Only reports refuse an input, so a false suspicion costs a wait and never a quarantine.
An input is hashed for this only if it is a row of a larger request, its servers say that they have a backend, or it is under suspicion. So single photos on the embedded runtime still cost no hash.

A job is suspected once its server says that it still holds it, 300 ms after it was due. Frontends share those counts. A silent server's jobs count as none.

| What failed on the way | Jobs at first | The mend |
|---|--:|---|
| Only the model's own hanging jobs counted. | 5 to 7 | Parity's count too, once one of its own hangs. |
| Reports that crossed in the store counted as the larger, so three frontends each took the last job. | 6 | Each shares its own part too, and those are summed. |
| A seat counted after its query's job had gone, so under `parm` copies waited for a group that never filled. | | It counts only beside a job. |

## The short quarantine
Four more jobs in five minutes need waits of over a minute if the first is 10 s, and good inputs must be free within a minute. Release 0.3 doubled its waits, and needed an exception for outages.
But three lost backends leave one of the first four jobs unspent. It is now let through after 3 s, and only its loss begins the minute. Three hangs get no such chance. A frontend that has an answer tells the others.
The minute counts from the job's sending. Counted from the report, a backend's timeout made it end 65 s after the fault.

## Many different inputs
No rule about one input helps there, so servers are again kept back from each request and tenant, in 0.3's shares. That now holds only for backends, and only a report blames a tenant.
We considered giving each blamed tenant a quarter of its own. A rolling restart of the backends would blame them all, and leave part of the fleet idle, so we did not build it.

## Tests
The bounds are those of `fcdd9149`. The servers in `lost_backends.rs` now say that they have backends, and the equal rows come in one request or go to backends. The two end-to-end tests of a request's rows run behind backends, since on workers rows may use every server.
Four tests in `lost_backends.rs` are still expected to fail, as they were in 0.3.

All 16 drills passed, in three parts on five cores. `hang` cost 3 or 4 jobs at first and 4 more, and `heavy` 3 and 4. The audit passed with every scene at the short form's rate and time limits, on 12 servers. The drills `crash` and `stall_and_kill` are not restored, since they kill the server itself, and silence does not count.

In simulation `noisy` at 4 ms misses just as many queries before and after: 0.274% over seeds 101 to 112, from 0.15 to 0.40. Of those, 49% are put down to a slow model, 37% to a frontend's pause or socket, and 11% to a stalled server. The first three seconds have 24% of them, and the rest miss 0.233%.
