# Judging lateness to 5 ms

**Problem.** The audit allowed a response one second past its deadline, because a Python client on a
shared machine is itself late by that much. So it could not have seen answers that came 60 ms late
behind another tenant's gzip bomb, which an outside audit did.

## Whose clock

| | |
|---|---|
| The client's own | Its delays are in it. In one run a client stalled for 1.3 s while its responses, by the kernel, had come in time. |
| A packet capture | Needs root, and cannot tell calls apart inside TLS or HTTP/2. Not built. |
| **Socket timestamps (`SO_TIMESTAMPING`)** | Chosen. Any user may ask for them, and TLS makes no difference. |

The kernel gives bytes that wait together the time of the last, so a connection must carry one request at a
time. tritonclient does not expose its sockets either. So it still writes each request and reads each answer,
and `audit/wire.py` carries them. Two in nine stay on tritonclient's own connections, since only those
multiplex calls, and keep the second's grace. A response that a FIN or a GOAWAY followed before the client read
it may have that one's time, so it is judged the old way too.

## What excuses

A frontend cannot answer while it has no core, and the audit must pass on a busy machine. A watcher
reads each serving thread's `run_delay` every 2 ms, and one on each core notes when it overslept, which is how
a virtual machine sees its host's pauses. With real-time priority, if they may have it, neither waits behind the load.

Subtracting all the waiting in a request's 300 ms would excuse almost anything on a busy machine. A response that is
L late was read within L and the margin of its arrival, and was due that long before it came. Only pauses in those two
windows count. Other threads' waits never do: offloaded work must not make the serving thread late.

**We guessed wrong about one thing: that a pause ends when it ends.** On three cores under a load average of 70, 2 of
61,094 timed requests failed (main at d4fd800, seed 1801161838). They were 53.9 and 57.4 ms late, of which the serving thread
had spent 45.0 and 48.5 ms waiting for a core, in some twenty pieces. Between the pieces it presumably worked off what had piled up,
as it would not have had to with a core of its own. In the same run, requests that waited at a frozen frontend were refused 11 and 30 ms
after it woke. We tried letting a pause count for as long again, by 100 ms at most, and that run then passed. A second reading
turned the change down: it excused more, after a failure, than a recorded pause. **The first rule stands, and that run failed.** The
audit only counts apart the breaches that a backlog could explain.

The limit and the rule were set before the first run. The short form is part of `make test`, which holds no timed tests, so it keeps
its 20 s. `tests/test_audit.py` plants a response that is 6 ms late.

## What it cannot see

- The clock starts at a request's last byte, so a frontend that is slow to take a large upload is not blamed.
- A response larger than the socket's window waits for the client. The audit's are all under 64 kB.
- A pause of any core is taken for a pause of the frontend's. That errs towards excusing.

[Journal 118](118-the-audit-again.md) has the runs, and [what was made stricter since](118-the-audit-again.md#the-review): tritonclient's own connections are now timed too.
