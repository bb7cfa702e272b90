# Five places where the documents disagreed

**Found by** an independent list of the promises at 5ad347da. Each is settled for the stronger one. Only the fourth needed a change of the system.

| The disagreement | How it is settled |
|---|---|
| No answer is written after its deadline, yet the page on `bench` said that a late response breaks no promise. | It does break one. `bench` only cannot tell it from a pause of its own client, and the audit fails on it. A pause between the last look at the clock and the write stays a known issue, since no process can prevent one. |
| Time counts from a request's arrival on every transport, yet the kernel stamps none for gRPC, pipelines or Unix sockets. | Both are true. Those count from the earliest time at which they can have come, so none is answered late. One that may have had time left is refused as `overloaded`, and not as `deadline`. Where the two pull apart, we keep what protects the answer. |
| A proxy had only two refusals of its own, yet also a frontend's limits. | The limits stay, since they bound its memory, and one outcome for each request holds with them. The list of its refusals was incomplete, and is now whole. |
| Only probes need no token, yet a proxy gave anyone its `/metrics`, and a frontend its models' names. | The names need a token since [2107](2107-strangers-heard-names-and-a-tenant-took-every-connection.md). A proxy that listens beyond loopback now asks for one at `/metrics` too. On loopback it is as open as a frontend's metrics port is there. |
| The numbered list was said to cover the manual's promises, yet stops at those of `8b21706`. | It covers only those. Later promises bind just as much, and are checked by their tests and by the outside checks. |

**Test.** `test_a_proxy_beyond_loopback_serves_only_frontends_with_tokens` now asks for `/metrics`, and failed without the fix.

**Cost.** A scraper of such a proxy's callers' port must send a token, or use `--metrics-address`.
