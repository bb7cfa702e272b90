# An audit from outside

*Replaced by [118](118-the-audit-again.md), and then by [191](191-drills.md).*

**Problem.** The tests and `bench`'s checker were written with the code, and share its decoder. A
mistake in both would pass. So an independent review, made without reading the code, listed the promises and wrote
[a harness](../audit/promises.md) from the documents alone, with tritonclient and onnxruntime.

## Choices
- **Kestrel five times slower** (a 160 ms model, a 300 ms deadline, 24 servers of many lanes), so that
  the proportions hold on a busy machine. Batches let Python offer 22,000 queries a second.
- **Far more faults than is realistic:** about one a second, overlapping, on top of stalls. A twentieth
  of the requests have a 5 ms deadline. The share refused here says nothing about a real fleet.
- **Frontends run different policies at once.** `parm` makes reconstructions plentiful.
- **Each version has other weights than the one before,** so a wrong name or a stale file shows.
- **One second of lateness is a breach, and less is only counted.** That limit was set before the
  first run. A Python client on a shared machine cannot judge milliseconds.

## The first full run failed
It ran for 13.5 minutes on 16 cores that it shared with compilers (load average up to 113), seed 19065346.

| | |
|---|--:|
| Queries, in 852,901 requests | 10,614,715 |
| Faults, not counting stalls | 898 |
| Deployments confirmed, and there after everything was killed | 58 of 58 |
| Exact answers, all within 1e-4 | 8,465,546 |
| Reconstructions, all computed again and matching | 278,846 |
| ... with the model's own label | 95.9% |
| Groups that lost two or more members, by the frontends' count | 65,887 |
| Hostile requests, none with a wrong error | 7,941 |
| Wrong, unmarked, guessed or dropped | 0 |
| **Requests that ended over a second late** | **629** |

At the client 16% of requests ended after their deadline, and 1.8% by over 100 ms. The share over
20 ms late was 0.0% in the first half minute, and rose to 34% as the machine filled and the clients
fell to a third of their rate. So this run neither confirms nor refutes the deadline to the millisecond.

## Findings
1. **A killed frontend kept its clients waiting for up to five seconds.** All 629 were this. Its
   threads for large photos ran as `SCHED_IDLE`, and a process's sockets close only when its last
   thread has had the CPU to exit. Beside four busy loops on one core, a connection closed 4.6-5.7 s
   after SIGKILL, and 0.02-0.03 s after it with those threads at normal priority. An idle machine
   never shows it.
2. **A new, idle fleet refused a batch that had 30 s** as `overloaded`, on its first guess of the
   service time.
3. **A misspelt parameter was ignored,** so `exact_onyl` got reconstructions.
4. **The documents did not suffice to compute a reconstruction again,** though they promised it. They
   had neither the audit log's format nor the decoder's last step, which we inferred from responses.
5. **The commands for many machines failed as written.** They lacked `--insecure` or certificates.

The last four came from reading and from trying by hand, and were mended within minutes.

**Not explained:** one server ended on SIGHUP, which the harness never sends, and was reported as a
crash. It was about when the shell that had started the audit exited. Nodes now get a session each,
and the check is unchanged.

## What we guessed wrong
We expected the trouble in rollouts and damaged disks, and found none there. It was in a thread
priority that had been lowered to protect the tail.

## The repeats
A second review, also made without reading the code, compared the list with the documents again. That
added three kinds of bad request, and a fault: a frontend that is frozen until its drain has run out,
with requests waiting unread. No limit or check was loosened. Then `make audit` ran with a fresh seed
after each late change to the code. These are all the full runs of that harness, and **none found a breach.**

| Commit | 7a2008a | ee011ee | ff0505b | f33b011 | 7f8dc03 | f65ff14 |
|---|--:|--:|--:|--:|--:|--:|
| Seed | 1720027395 | 1646142972 | 1402204196 | 920087027 | 159591050 | 178092765 |
| Queries | 10,755,543 | 10,566,300 | 10,644,357 | 10,734,828 | 10,591,767 | 10,776,950 |
| Requests | 862,374 | 846,217 | 850,942 | 858,463 | 852,011 | 859,878 |
| Faults, not counting stalls | 589 | 583 | 580 | 572 | 573 | 556 |
| Deployments confirmed, all kept | 57 | 37 | 52 | 39 | 43 | 43 |
| Exact answers, all within 1e-4 | 9,166,518 | 8,921,702 | 9,054,836 | 9,160,101 | 9,052,943 | 9,229,825 |
| Reconstructions, all computed again and matching | 294,990 | 286,417 | 298,783 | 284,451 | 272,579 | 275,598 |
| Groups that lost two or more | 49,248 | 53,578 | 51,116 | 51,586 | 48,620 | 53,393 |
| Hostile requests | 8,765 | 8,643 | 8,670 | 8,754 | 8,681 | 8,865 |
| Requests that ended after their deadline, at the client | 3.9% | 1.8% | 1.9% | 1.9% | 1.7% | 1.5% |
| ... leaving out those with a 5 ms deadline | 6,319 | 45 | 286 | 12 | 14 | 84 |
| Requests over 20 ms late | 3,392 | 14 | 45 | 19 | 13 | 17 |
| Requests over 100 ms late | 32 | 0 | 0 | 0 | 0 | 0 |
| The latest | 179 ms | 52 ms | 46 ms | 30 ms | 36 ms | 39 ms |
| The latest broken connection | 42 ms | 18 ms | 43 ms | 12 ms | 18 ms | 39 ms |
| The audit's 16 cores, share busy | 72% | 54% | 56% | 56% | 53% | 46% (sampled) |
| Load average of all 32, median and highest | 56, 70 | 21, 33 | 21, 26 | 24, 34 | 19, 23 | not kept |

Lateness includes the Python client's own delays, and follows the machine's load. So these runs too
say nothing of the deadline to the millisecond. They also had a calmer machine than the run that
failed, so finding 1 was tried again by hand, on ff0505b, beside four busy loops on one core. After
SIGKILL a connection closed in 0.01-0.05 s, and **in 0.07-0.36 s while two 12-megapixel photos were
being decoded** (eight tries each), since those threads still have a low priority. That is within the
audit's second, and longer than Kestrel's deadline. These runs sent no such photo.

The slowest rollout on ee011ee took up to 70 s, through nine faults on etcd. On f65ff14 it took up to 38 s.
The limit is 90.

## With photos, gathering and TLS, it failed
A third such review added 200 good photos a second (2% of them large),
`--gather-us` of 0, 500 and 2,000 in turn, and TLS for the clients of two frontends. No limit or check
was loosened. It ran once on f65ff14, with seed 921671286. Its 16 cores were 69% busy, and the load
average of all 32 was 44 (highest 52).

| | |
|---|--:|
| Queries, and photos besides | 10,623,872 and 96,495 |
| Faults, not counting stalls | 564 |
| Exact answers to queries, and to photos, all matching | 8,936,958 and 86,122 |
| Reconstructions, 1,182 of them of photos, all computed again and matching | 284,042 |
| Requests that ended after their deadline, at the client | 4.7% |
| Requests over 20 ms late, and over 100 ms | 1,348 and 67 |
| The slowest rollout | up to 28 s |
| **Requests with neither an answer nor a reason** | **77** |
| **Requests that ended over a second late** | **1** |

1. **A frontend with TLS dropped requests when it woke after its drain had run out.** All 77 were over
   HTTPS, in four of the five such faults on those frontends, and with every `--gather-us`. The three
   on plain frontends lost none, and nor did gRPC. We infer that these were new connections, whose
   handshake was still waiting when the frontend woke.
2. **A 12-megapixel JPEG with a `timeout` of 300 ms was refused 1,055 ms after it.** Another, just
   before, was 949 ms late. Their frontend was not frozen, and no small photo in the run was over 105 ms
   late. We infer that the refusal waits for a decoding thread, which a busy machine starves.

## After two fixes it passed
- **The drain** now waits for a pending handshake, and gives a new connection a second for its first
  request (38f16fd).
- **A photo** is refused at its deadline, while its decoder runs on (f95f7dc).

Each has a regression test. A fourth such review found that the extension had
loosened no earlier check, limit, timing or workload. The same harness then ran once on 81c183c, with
seed 174937291, and **found no breach.**

| | Before | After |
|---|--:|--:|
| Queries, and photos besides | 10,623,872 and 96,495 | 10,626,329 and 96,216 |
| Faults, not counting stalls | 564 | 583 |
| Exact answers to queries, and to photos, all matching | 8,936,958 and 86,122 | 8,920,564 and 86,034 |
| Reconstructions, all computed again and matching | 284,042 | 285,821 |
| Frozen drains on frontends with TLS | 5 | 4 |
| ... HTTPS requests owed in them | 698 | 576 |
| ... answered, refused with a reason, and **lost** | 349, 272 and **77** | 224, 352 and **0** |
| Large photos with a `timeout` of 300 ms or less | 573 | 541 |
| ... refused as `deadline` | 172 | 140 |
| ... the latest, past its deadline | **1,055 ms** | **71 ms** |
| Requests that ended after their deadline, at the client | 4.7% | 4.1% |
| Requests over 20 ms late, and over 100 ms | 1,348 and 67 | 775 and 5 |
| The latest of all | 1,055 ms | 148 ms |
| The audit's 16 cores, share busy | 69% | 61% |
| Load average of all 32, median and highest | 44, 52 | 29, 47 |

The machine was calmer this time, so decoding threads were probably starved less. But the second fix
shows without that: a 12-megapixel JPEG with a 5 ms `timeout` was refused a median of 81 ms late before,
and 3 ms late after (39 and 40 of them).
