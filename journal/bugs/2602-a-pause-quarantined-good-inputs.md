# 2602. A pause put good inputs in quarantine

**Found by** an independent test with three real Tritons at 11ee8e25. After they had paused for 7 s, three popular inputs were refused for a minute. So was one whose servers had paused for 6 s. Release 0.4 refused none.

**Cause.** On backends all copies of an input now share three jobs, so each job's report counts, and three hangs are a quarantine. A server that wakes also takes its own pause for its backend's timeout.

**Fix.** A loss does not count if its server was silent for 2 s while it had the job, and uses up none of the query's servers. And if a backend has lately answered the input, the jobs that hang before the first report count only as doubts. Later ones have a control, and count in full.

**Tests.** In `lost_backends.rs`: `backends_that_pause_together_quarantine_no_input_that_they_have_just_answered`, the next, and `servers_that_take_their_own_pause_for_a_timeout_get_no_input_blamed`.

**Cost.** An input that begins to hang backends within seconds of an answer costs five jobs before its quarantine, or six if it is sent three times a second, where it cost three. A crash that takes 0.7 s passes for a hang, and quick ones count as before. A frontend that pauses for 2 s counts no loss of the jobs that it had then.

**Left.** A new input whose three jobs all meet paused backends looks like one that hangs them.
