# 1260. Memory is reserved before it is promised

**The problem.** Three bugs broke one rule. Hundreds of backed-up gRPC connections were closed with requests unanswered ([1114](bugs/1114-hundreds-of-backed-up-connections.md)). Two backed-up streams starved
their connection's other calls ([1105](bugs/1105-backed-up-streams-took-their-connections-window.md)). One tenant's uploads closed another's idle connections ([820](bugs/820-a-crowd-closed-anothers-few-connections.md)).
Connections and windows were granted freely, and memory was found afterwards by closing someone.

**The rule.** A connection, a request and a stream's window are each reserved first. With no room the new one is refused, and what was accepted stays. `budget.rs` and `window.rs` replace `room.rs`.

| Option | Outcome |
|---|---|
| A fixed window of 16 MiB for each connection | It lost 5,649 of 9,600 responses ([1099](bugs/1099-a-wider-window-lost-responses.md)). |
| A small fixed window | Not built. At 64 KiB, a float tensor of 602 kB takes ten round trips. |
| A window that is widened by what streams have filled, while there is room | Chosen. Hyper cannot change a connection's window, so `h2` is used directly. |
| A wide window of 1 MiB, as before | A large first call took one more round trip, because `h2` holds back up to a third. It is 1.5 MiB. |
| Fixed charges alone, with no count by the allocator | Rejected. A client can make TLS and `h2` keep far more than an honest one, so a connection counts for the larger of the two. |
| Deleting triage too | Rejected. Hasty refusals after a freeze would again take 13 to 31 ms in place of 2 to 9 ([560](bugs/560-the-hasty-go-first-after-a-freeze.md)). |

We had expected the crate to shrink. With the last two kept, it grew by about 400 lines.

**What is worse.** Beyond some fifty connections with busy streams, further ones get narrower windows. Thousands of idle connections can now keep a very large photo waiting, where it used to close them.
A connection that outgrows its reservation is still closed once all hold 352 MiB, even if it is owed a response.

**What it costs.** We could measure nothing. A frontend had one core, and `h2load` another, or Python's `grpcio` for streams. Every request was answered. Each cell has three builds: `7f21f53` with link-time optimisation,
then `a6c6897`, which is just before this change, and this change. The last two have no such optimisation and 256 codegen units, so **only they compare**. Each is the median of three runs in turns, on a 32-core Xeon with a load of about 50.

| | Frontend CPU for a request, 8 at once, in µs (range) | Requests a second, 8 at once | Median latency, one at a time, in µs |
|---|---|---|---|
| HTTP, 784 B | 59 (49-61), 80 (69-83), 80 (76-84) | 9379, 7691, 6853 | 211, 271, 278 |
| gRPC call, 784 B | 49 (46-49), 74 (72-75), 66 (63-72) | 15522, 11122, 12083 | 223, 329, 333 |
| gRPC stream, 784 B | 90 (82-92), 104 (104-105), 107 (106-111) | 5453, 5785, 5353 | 416, 546, 542 |
| HTTP, 150 kB | 249 (241-273), 280 (269-307), 276 (271-295) | 3647, 3481, 3507 | 689, 821, 878 |
| gRPC call, 150 kB | 314 (288-317), 359 (351-375), 373 (344-378) | 2402, 2193, 2296 | 761, 1019, 956 |
| gRPC stream, 150 kB | 326 (312-333), 361 (358-378), 355 (353-368) | 2652, 2472, 2058 | 994, 1150, 1132 |
| HTTP, 2.4 MB | 3534 (3331-3638), 3605 (3534-3827), 3645 (3489-3835) | 259, 270, 260 | 6733, 6704, 6664 |
| gRPC call, 2.4 MB | 4566 (4250-4656), 4896 (4871-4900), 4774 (4628-4776) | 211, 191, 202 | 7167, 7254, 6681 |
| gRPC stream, 2.4 MB | 3822 (3817-3896), 4227 (4100-4252), 4417 (4284-4451) | 204, 191, 202 | 8273, 10051, 8280 |

Rates moved by a third and more between runs, so the CPU is the figure to trust. Lone HTTP requests seemed to take 7% and 10% more of it at the two smaller sizes. Eleven more runs gave 172 µs before and 161 after, and 450 and 440.
The build's flags alone cost up to 70% on small requests. We did not measure over a long link.

**The tests.** Those of the three bugs pass, in `tests/test_backed_up_clients.py` and `tests/test_crowds.py`. `test_bulk_clients_keep_their_connections` had looked for a line in the log that no longer exists.
It now counts every stream's responses and the peak memory, at a frontend and at a proxy. It raises `--read-timeout-ms`, since its one thread reads 400 clients in turn.

**One failure is unexplained.** On that loaded machine, `test_a_request_has_not_stalled_while_its_door_was_paused` once found a proxy's connection closed with no response, after a pause in the middle of a head.
The proxy had logged nothing, and the kernel showed no crash. We guessed at an early waking, but that gives a 408. The same steps on 1,520 fresh proxies all got their answers.
A kill from outside would look just so, but we have no evidence of one. The harness now says so if a proxy has exited.
