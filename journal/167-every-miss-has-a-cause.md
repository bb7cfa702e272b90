# 167. Every miss has a cause, and `status` says what to do

## The problem
With 40 camera photos a second, 46% failed while the live page showed "0.00% refused", `status` said "serving", and the runbook said to add
servers, which were under 10% busy. There were three counts (`queries_total`, `request_errors_total` and `shed_total`), each fed by hand at
some of the places where a request can end. And a refusal's *reason* is advice for its client: `overloaded` came from full servers, full
decoders and a frontend short of CPU alike.

## What we chose
**One entry for each request,** made when it arrives and closed once: by its outcome, by its error, or by being dropped, which is all that
happens when a client hangs up. A new way to fail cannot go uncounted. Every error carries one of nine causes.

**The core says what befell a query, and the edge says how much time it was given.** A query that waited 40 ms in a socket looks to the core
like one whose model is too slow. So the earlier stage takes the blame if it used over half of what the model's median leaves of the deadline.
Decoding never takes the blame for full servers, or a fleet that is too small would be told to shrink its photos.

**`status` reads the metrics ports, and each node keeps a minute of its own snapshots.** We weighed two other ways, and built neither.
Figures in the store would reach any operator, but 200 frontends writing every 5 s add about 2 GB a day to etcd's history, which is its whole
default quota. Two looks a second apart need no memory, but miss the burst that woke the operator. The price is that `status` must be able to
reach those ports, and that a frozen node delays it by a second. It says whom it could not hear.

**A frontend's demand** is the larger of its serving thread's time, running or waiting to run, and its CPU over the cores that it may decode
on. Plain CPU use falls when a frontend is starved, so an autoscaler would take frontends away just then.

**`bench` takes causes from the responses,** and not from the frontends' counters, so that they add up to what clients saw, even if a frontend was killed.

## The drills
`tests/test_drills.py` has long deadlines, to pass on a busy machine. These are the same troubles at 60 ms: ten servers, one frontend, a
32 ms model and 5 s, on four cores of a shared machine. Each is one run, since the question is which cause is named, and not how many are missed.

| Trouble | Seed | Missed | `missed_by` | Simulated, another seed |
|---|--:|--:|---|---|
| None | 14674 | 0 | | none |
| 40 photos a second, half of 12 MP | 7918 | 63% | `decoding` 118 | |
| 700 photos a second, of 1080p | 11762 | 77% | `decoding` 2,703 | |
| A 25 ms deadline | 5718 | 100% | `slow_model` 7,527 | `slow_model` 7,491 |
| A 35 ms deadline | 10679 | 35% | `slow_model` 2,644, others 11 | `slow_model` 2,557, others 6 |
| 1.35 times what the servers can do | 2846 | 27% | `no_room` 5,675 | `no_room` 5,483 |
| Servers frozen 40% of the time | 371 | 1.3% | `stalled_server` 31, `slow_model` 6, others 3 | `stalled_server` 24, `slow_model` 3 |
| The frontend frozen 25% of the time | 18435 | 20% | `socket` 716, `frontend_pause` 679, others 101 | `frontend_pause` 1,520, others 56 |
| `starved`, a quota taking 80%, 8 s | 12264 | 99.7% | `socket` 18,918, `frontend_pause` 6,762, others 43 | |
| `starved`, a neighbour taking 90%, 8 s | 2562 | 99.1% | `socket` 24,084, `frontend_pause` 1,382, others 24 | |

## What we got wrong
- **A model that never ends in time was called too few servers.** Its time is never learned, its jobs fill the lanes, and 52% of the misses
  were `no_room` or `server_queue`. Now, after four overruns with no exact answer between them, want of room is put down to the model.
- **A hiccup of a few milliseconds took the blame for every query in flight,** even those of a model twice too slow for a 500 ms deadline. A drill showed
  it on a crowded machine. Pauses now count only once they add up to an eighth of a query's time. The table's runs were made before this.
- **`bench` blamed its own client for 39% of a starved frontend's misses** (seed 11321), since a refusal that takes seconds overlaps many small
  pauses. The pauses must now account for the lateness.
- **The advice was about a client's bad photos while three servers of five were frozen.** The fleet's own troubles now come first.
- **"A frontend that was not full"** was said of one that had been starved for the last 6 s of 9. A minute's average hides a burst, so the advice names both.
- **The first drills sent one image again and again.** With frozen servers, or a model slower than the deadline, it was quarantined, and
  half or more of the misses were `input`. That is what the frontend did, and so what it says, but a load test with a single input will be misled.

## What it cannot tell
A request that waits in the socket of a frozen frontend is `socket`, as the frontend cannot know why it was not read. The simulator does know, and
says `frontend_pause`. The two share their advice, which goes by how busy the frontends are.
