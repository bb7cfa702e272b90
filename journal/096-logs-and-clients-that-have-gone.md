# Logs that block, and clients that have gone

## A full pipe stopped the frontend

An outside audit gave `--audit-log` a pipe that nobody read, and the frontend answered nothing for 12 s.
The thread that serves queries wrote the line itself, so that no reconstruction could leave without its record.

We looked for every other write on a thread that serves queries, and found three: the log on stderr, in
frontends and servers alike; the ready line on stdout, which is often the same pipe; and ONNX Runtime's own
messages, which a model that fails sends to stderr from the server's loop. `tests/test_blocked_logs.py` fills
a pipe before the nodes start. At `bc3ff6e` the frontend then never became ready, and with a blocked audit log
it answered nothing for the test's 60 s.

| For the audit log | |
|---|---|
| Answer first, and write later | Breaks the promise that every reconstruction can be computed again. |
| Open the file as non-blocking | Works for pipes. Linux ignores it for files, and a stuck disk is the likelier fault. |
| **A thread writes, and the one reconstruction waits for it** | Kept. If its deadline comes first it is refused. Exact answers never wait. |

The wait ends at the deadline itself and not before, since a reconstruction is often released with only the
2.5 ms margin left, and tokio's timers are good to 2 ms. Such a refusal is therefore up to 2 ms late. Once a write
has taken 100 ms, later reconstructions are refused at once.

Stderr has a thread too, which keeps 1 MiB of lines and then drops them, and says how many. We passed over
`tracing-appender`, the usual library, for 60 lines of our own, because we also need the count of dropped
lines in the log, and a flush that can be called from anywhere before an exit. Commands that serve no queries
still write directly, so that their lines stay in order.

`--work-log` is still written by the server's loop. It is for benchmarks, which give it a file in memory.

## A client that had gone was still served

Its jobs ran on, and over gRPC its body stayed in memory after its share of `--max-buffered-mb` was released.
With 20 rows queued on one lane and the client gone after the first, `bc3ff6e` ran all 20.

- **The share now belongs to the bytes.** It is released when their last slice is dropped, be that in a worker, a
  job or a group. No code has to remember to release it. The copy in a link's own buffer is bounded separately.
- **Dropping a request's future cancels it,** in a worker's queue and in the core. Hyper drops it when a gRPC call is reset.

HTTP/1 has no such message. A client that has closed its socket, and one that has only shut its sending side
(`nc -N`, and some health checkers), both show as the end of the input.

| | |
|---|---|
| Take the end of input as gone | Simple, and common. But it drops a request that we used to answer, silently, which promise 1 forbids. |
| Ignore it, as before | A client that times out and retries doubles its load just when we are slow. |
| **Send the response's first byte early** | Kept. Every response starts `HTTP/1.`. A closed socket answers with a reset, so the next byte's write fails, and a client that still listens gets an ordinary response. |

The seven bytes go at growing intervals, over nearly three seconds. On loopback the second one fails, a millisecond or two
after the client has gone. Across a network it takes a round trip more. A client that is still there costs nothing, since
no byte is sent early unless its input has ended. A load balancer between us must pass the close on.
