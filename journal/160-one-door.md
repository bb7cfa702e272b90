# One door for frontends and proxies

**Problem.** A message in a gRPC stream was answered `exact` 500 ms into a 60 ms timeout, if its frontend or proxy had been frozen when it came. A proxy never cancelled
for an HTTP/1 caller that had gone. Both had one cause: the frontend and the proxy each had their own code for accepting connections and for cutting streams into
messages, and each copy had learned different lessons.

Both are now a `Service` behind one `Door`, in `crates/transport`. A request's time comes from its socket, whatever brought it. The proxy lost its listener, its streams
and its second transport, for release 0.1. A proxy's call is an argument where it was a task-local. `--gather-us` went too.

## The kernel's stamp is not enough
Linux joins packets that wait in a socket, and keeps the last one's stamp. So in a stream that goes on sending through a freeze, every message looks as new as the last.

| | |
|---|---|
| The stamp alone | Mends one message sent into a freeze, and not a steady stream. |
| Count from the socket's last read | Safe, but the first message after a quiet second would be a second old. Not built. |
| **A beat every 4 ms while a gRPC connection is open, and what is found after a gap counts from its start** | Kept. A message that came late in a pause of over 15 ms may be refused though it had time. |

## A tenant's own rows
A tenant with a share of 0.25 never got 24 rows answered on 40 idle lanes, since its first 20 rows made the fleet look half busy. Leaving its own rows out of the load would let
a flood take every lane. So a request is admitted whole if its tenant has nothing else under way and it fits in the idle lanes. One that is larger than those lanes is still
cut to the share. Shares also no longer assume that jobs end in the order in which they began.

## Late refusals, and hearing of a death late
[The audit](118-the-audit-again.md) put 37 of a frontend's 58 late refusals down to its second thread waiting for a core. That thread is now [given back](162-a-frontend-that-loses-cpu.md)
when it waits. A killed frontend closes its sockets only once its memory is freed and its last thread has run. It now holds far less memory, and idle workers
[end within 50 ms](166-one-deadline-for-a-photo.md). **Neither was measured again,** and a proxy still keeps only 1 ms for its own refusals while every frontend is frozen.

## What we got wrong
The test that a client's jobs are cancelled compared the size of a file that never grows, and so passed whatever happened. It now counts jobs.
