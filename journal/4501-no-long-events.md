# 4501. No long events in the frontend's core

## The problem
The medium audit gives each frontend a third of the full one's load, so it cannot show whether the full one will be in time. We rehearsed that with half of the full fleet on 16 cores: 3 frontends, 12 servers and 11,000 queries a second, under the same faults and limits. `perf` sampled each door's serving thread every millisecond, and recorded each of its sleeps.

Of 339,241 closely timed responses, three were 5.0 to 6.6 ms later than pauses explain. Before each, the thread had run in the core for 7 to 20 ms, nearly all of it choosing servers. [800](bugs/800-dispatching-held-the-thread.md) gave the thread breaks between events, and left open that one event is never interrupted.

## The causes
| What took long | Why | Change |
|---|---|---|
| Choosing a server | Since a job can hold several lanes, a link added up its jobs' widths, up to five times for each choice. The audit's servers have 287 lanes. | A link keeps the sum. Its search for a job that will soon bring a heartbeat stops at those too old to. |
| One event moved every job of a lost server, fired every timer that was due, and emptied the backlog | No loop had a bound. | Each takes 16 steps at most. The rest is due at the same time, and the driver ticks again after its break. |
| The upkeep, ten times a second | For each ended task and each input under way, it searched a link's jobs. Cut-off servers leave thousands. It took up to 6 ms. | One set of the jobs in flight serves both sweeps. |
| A receipt's lock | The dispatch thread woke the serving thread while it held the lock, and lost its core to it. That was 119 of the 122 sleeps of over 0.1 ms outside `epoll_wait`, and the longest was 2.7 ms. | It unlocks first. |

The third was found by timing each event in a build that had the other changes, with 32 steps.

We considered always running the core on its own thread. That costs a third more CPU, and a query then needs two threads to have cores.

## What it gains
With seed 1, `busy`, `storm`, `batches` and `overload` give byte for byte the same summary in the simulator as before. So a fleet whose events are short decides as it did.

We did not measure the changes apart, and the second rehearsal does not prove them. **It failed, with 162 late responses in 724,565.** It had every change but the upkeep's and the shorter search, and 32 steps.

| Responses later than pauses explain | First rehearsal, over 2 ms | over 5 ms | Second, over 2 ms | over 5 ms |
|---|--:|--:|--:|--:|
| While two of the three frontends were out | 5 | 1 | 178 | 152 |
| At other times | 34 in 290 s | 2 | 15 in 610 s | 8 |

A frontend that is left alone has all 11,000 queries a second, which is more than it can answer on a crowded machine. It then sheds, takes no breaks, and also refuses bad input as `overloaded`, which the audit counts as a breach (2 and 5 times). The second rehearsal was in that state for far longer. Of its other eight, seven came within five seconds after such an overload, while a compiler shared its cores. The last came while one frontend drained and another was cut off from the proxy.

In the full audit, four of six frontends must be out for the same load. **That can still happen, and would fail it.**

## Tests
`crates/core/tests/frontend/long_events.rs`, and `a_receipt_is_unlocked_before_its_writer_is_woken`. The core's test harness now ticks for as long as a tick is due, as the driver and the simulator do.
