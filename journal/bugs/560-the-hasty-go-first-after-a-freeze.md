# 560. After a freeze, hasty requests waited behind the whole backlog

**How it showed.** Every full audit had some 25 refusals with a `timeout` of 5 ms that came 10 to 44 ms late, from a frontend that had just woken ([317](317-a-waking-frontend-still-refuses-late.md)).

**The cause.** About 230 requests were owed, at a tenth of a millisecond each, and their stages were interleaved. So nearly all ended near the end. A `timeout` was known only once its request had been read.

**The fix.** After a pause of 50 ms or more, each task first says how long it can wait (`triage.rs`). A connection finds that out from its next 8 KiB, above TLS and below hyper, in about 6 µs (`glance.rs`).
What has under 10 ms goes on at once. Next come those whose time does not show, such as compressed bodies, shared gRPC connections and calls with a `grpc-timeout`. The rest follow by the time that they
have left, and so does dispatching, which has up to 9 ms of news to hear. No patient request is refused for this. The whole backlog takes about as long as it did, and the sorting ends after 50 ms.
Ordinary traffic missed nothing before or after, at 360 and 366 µs of a frontend's CPU a query.

We froze two frontends of the audit's own fleet again and again, one with TLS, under the audit's load for each, on eight cores of a busy machine. These are the times from the waking to each closely timed refusal of a
5 ms request in a drain, less the first thread's waits for a core. The audit allows 10 ms. Each row is four to six wakings.

| | Refusals | Quickest | Slowest |
|---|--:|--:|--:|
| Before | 8 | 12.9 ms | 30.7 ms |
| Four threads that steal work, with [cheap refusals](561-refusals-at-sight.md) and no sorting | 9 | 0.6 ms | 24.9 ms |
| Sorted | 9 | 4.8 ms | 9.0 ms |
| Sorted, a later run | 12 | 1.9 ms | 6.0 ms |
| Sorted, with two cores kept for the frontends | 12 | 3.7 ms | 7.2 ms |

**Several threads were tried in two ways, and not kept.** On idle cores they work: the last of 200 refusals left after 3.9 ms with four threads that steal work, after 5.1 ms with connections spread over four, and after 15 ms with one.
On busy cores each thread waits for its own, with requests in its hands. Stealing was then no cure, as the table shows, and the run had 19 late responses. The sorted ones had 2 and 6, each while its frontend was kept from a core, and none as it woke. Spreading was not tried there.
Both would also undo what tells a request's age, which rests on one thread's heartbeat.

**Still open:** a backlog of more than about a hundred requests that are all hasty. A write alone costs 13 µs here. The outside checker's frontend wakes to some 1,000 of them, and still refuses about 11,000 late in a run,
though 19 ms late at the median where it was 50. `test_a_frontend_that_wakes_refuses_its_backlog_at_once` is expected to fail.

**The test.** `tests/test_waking.py` failed without the fix in all twelve forms: HTTP and gRPC, new and used connections, a frontend and a proxy.

**The attack.** We froze a real frontend and a proxy three more times as they woke to 300 requests, and each request got one response. Over TLS, we followed stale requests with a line's end, a byte or another request,
also at the edge of the glance's 8 KiB. None was answered, and patient ones were. We did not try gRPC.
