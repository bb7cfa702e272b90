# 800. Dispatching held the thread while hasty requests waited

**How it showed.** [The last audit](740-the-promises-checked-again.md#the-audit) had ten refusals with a `timeout` of 5 ms that came late from a frontend that had not been frozen.
We ran the audit's load and faults on ten cores, with twice as many such requests and more frozen frontends, and sampled each frontend's first thread. Before a late refusal it had not been waiting. It had worked for up to 38 ms, mostly in the dispatch task.

**The cause.** That task went on for as long as it had anything to do. A few batches, or the news of a lost rack, are tens of milliseconds, in which no socket was read and no timer fired.
There were three more causes: [the gate](801-the-gate-kept-requests-past-their-deadline.md), [the review of strikes](802-strikes-were-sorted-ten-times-a-second.md) and [the thread of handshakes](804-a-first-request-waited-for-handshakes.md).

**The fix.** It takes a break after 0.4 ms of work (`shift.rs`), in which sockets and timers are seen to. Its shifts grow as long as the others' work usually is, so it keeps half of the thread.
The edge's own timer no longer lets it have one more turn before refusing.

Breaks in overload cost a quarter to over half of the answers on one core, so none is taken while the gate sheds. With that, the outside checker's flood over HTTP got 24,600 answers where it got 26,100, and its saturated connections 17,000 where they got 20,000.
Those are single runs on a busy machine, and include [806](806-late-refusals-stayed-late.md)'s cost. Through a proxy, three floods got no fewer answers than before.

These are the responses that were late by more than so much, after the audit's own excuses. It allows 5 ms. The machine was shared, and the first row had two frontends where the others had three, which is harder.

| | Timed | Not after a freeze: over 2 ms | over 5 ms | After a freeze: over 2 ms | over 5 ms |
|---|--:|--:|--:|--:|--:|
| Before | 76,060 | 188 | 103 | 12 | 7 |
| With 800 to 802 | 81,737 | 11 | 1 | 2 | 1 |
| With [803](803-a-waking-frontend-did-too-much-first.md) too | 129,813 | 10 | 3 | 7 | 2 |
| With 804 too | 93,970 | 0 | 0 | 6 | 0 |

We then ran `python -m audit --medium` once, unchanged, with the seed 90417. It had ten cores, and a compiler on them for part of the time. Of 273,835 closely timed responses, none was over 0.4 ms late after its excuses.
**It failed all the same,** on two pipelined requests that only the client's clock had timed, as 1.011 s late. That client was starved. By the kernel's stamps they left 0.59 s after it began to send them,
and the response behind theirs came 0.300 s after that, which is their deadline. The full audit has not been run.

**Still open:** one event of the core is never interrupted. Writing off the jobs of several servers took up to 6 ms there.

**The test.** `a_backlog_of_queries_does_not_keep_the_thread_from_its_sockets` in `crates/frontend/tests/dispatch.rs` failed without the breaks.

**The attack.** We saturated one core with requests of four rows in JSON. With the breaks and without them, one build answered as many, within the noise. Each request of these floods had one response, and no answer was over 10 ms late by the client's clock.

We also ran `tailcut bench` at 1,600 queries a second beside `1dee20e`, at the same time on the same cores. On a quiet machine both missed the same share, in three pairs. On a saturated one the results were wild: this build missed 0.4 to 24%, and the old one up to 5%, and it did worse in four pairs of seven.
Taking the breaks away did not help. The frontend used up to 43% more CPU for each query, but only the old build had link-time optimisation. We did not settle whether that explains it.
