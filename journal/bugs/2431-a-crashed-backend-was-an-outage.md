# 2431. Crashed backends were an outage

**Found by** the check of the promises before 0.4 ([2005](2005-a-proxy-took-a-harmful-request-to-the-last-backend.md)): several harmful requests crashed every backend, and all queries were refused. The audit's drill `flaky` showed a regression besides ([2230](2230-an-error-counts-only-beside-a-control.md)).

**Cause.** A server left service with its backend, though it holds the model, and by default computes every answer itself anyway.

**Fix.** The CPU answers while the backend fails its probes without being wrong. After a query's error, the server sends up to 64 probes, and a backend that fails one between two good ones is set aside for a minute. A flag on the wire marks the CPU's outputs, and the frontend does not take them as proof that an input is harmless. That replaces each server's own list of suspects.

| `flaky`, one run each | Refused | Quarantined |
|---|--:|--:|
| Before 2230 | 47 of 27,948 | not recorded |
| After it | 930 of 28,064 | 4 |
| Now | 2 of 28,300 | 0 |

**What failed.** One request again crashed all of eight backends, since a spot check took a row that a CPU had answered to the one that was kept back. And a backend that was merely full was set aside, so a 503 now counts only if its probe happened to be alone.

An independent test on real Tritons then found two regressions. A canary that crashed them all was promoted, and behind a frontend of 0.4 one input crashed 17 in 70 s. The CPU now stands in for neither.

We did not let the CPU answer a quarantined input. The promises and the audit say that it is refused.

**Tests.** `tests/test_backend_outages.py`, whose first test crashes two real Tritons. Three checks had assumed that nothing answers while a backend is down, and now require such answers to be right: two in `test_trust.py` and `test_backends.py`, and the drill `crash_backend`. One in `test_backend_loads.py` waits for a backend's own answer.

**Cost.** Up to 64 probes for each check after an error. With `--backend-sampling`, a server that stands in has its CPU's speed, and no backend is set aside. The CPU's answers start no spot check.

**Left.** An input may harm four backends at most, so after three or four failures it must be refused. One that met those by chance looks the same, which has an expected failure.
