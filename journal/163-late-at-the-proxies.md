# Late responses at the proxies

**Problem.** A medium audit found 8 responses 12 to 31 ms late, beyond what pauses explained. Those that it listed were at proxies, in one moment, and two smaller runs had also been late only there.

`76f26b4` was written to mend that, and **the notes and measurements behind it were lost.** The first section is what we read from its code afterwards. We did not reproduce the failure on the code
before it, so we cannot say which of its changes mattered. The figures below that section are our own.

## What that commit does
- **A proxy knows each model's deadline.** Frontends send them with every answer to a ping, and whenever one changes. Before, a request with no `timeout` waited for as long as its
  frontend answered pings, so a frontend that was alive and behind could make it late. Every call now expires at the proxy, and a second rule for silent frontends went.
- **A proxy's log has its own thread,** as a frontend's had. It wrote to stderr on the thread that serves, and it logs just when frontends come and go.
- **A frontend's edge keeps a timer of its own** for each request, in case the dispatch task is on another thread and that one is held up.
- **The allocator is mimalloc.** glibc's has locks, which a worker of low priority can hold while it waits for a core. Freed pages go back every 4 s, from a thread of their own.

## Two more holes
Neither was seen by an audit.

**A request that was late already could wait 10 s more.** A body large enough for a worker was still parsed after its deadline, so that its rows could be counted. On a busy machine that worker may not run for a long time, and
a request with a 5 ms `timeout` would come late by as much. We found this by reading. It is now refused at once, and counts as one query. The test of the counts now sends two rows in place of three, which are parsed without a worker.

**A proxy in a flood wrote answers just after their deadline.** Its core checks the time, but the request's task runs a few milliseconds later. A probe timed by the kernel ([entry 164](164-overload-measured-again.md)) got 15 of 13,675 answers
late through a proxy, by 3.0 ms at most, and 13 of them in one run. The proxy now looks at the clock once more, as a frontend does, and none of 12,171 was late. Those were at other rates, and so few events prove little. It has no test of its own.

## Measured
`python -m audit --medium`, on 8 cores where it asks for 16, while compilers and other work kept the machine busy. Each was run once.

| Code | Seed | Queries | Faults | Timed closely | Late within 5 ms | Late and frozen | Late and paused | Too late |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `c4701b8`, which has that commit | 389108167 | 2.52M | 158 | 240,176 | 1,517 | 220 | 72 | **0** |
| `dceb141`, with the first hole closed | 1423005197 | 2.51M | 158 | 235,287 | 1,218 | 169 | 59 | **0** |

No other promise was broken either. A busy machine is harder on the fleet, but it also excuses more, since waits for a core are taken off.

**Still open:** a compressed body hides its `timeout`, so both doors wait for it to be decompressed before they can refuse it. The audit sends no good request compressed.
