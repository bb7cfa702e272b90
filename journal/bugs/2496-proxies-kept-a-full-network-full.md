# Proxies kept a full network full

**Found by** a run of `kestrel` behind proxies. [2300](2300-a-full-network-collapsed-the-fleet.md) left it open.

**Cause.** A proxy sent every call, and pinged for each that was overdue.

**Fix.** It now has the frontends' window, over the calls that it has heard nothing of, even once they have ended. That begins when calls keep queueing for an eighth of their time and most fail, and goes 5 s after they stop failing. Meanwhile it pings less and retries nothing.

These are the shares missed in 2300's simulation, for one seed. **The gain was not measured on a real network.**

| `packet_us` | 200 | 300 | 400 | 900 | 1,500 |
|---|--:|--:|--:|--:|--:|
| Before | 42% | 77% | 94% | all | all |
| The frontends' own thresholds | 44% | 92% | 98% | all | all |
| Trips of over a quarter of the time | 38% | 62% | 72% | 89% | 97% |
| A quarter, beyond the quickest trip | 43% | 72% | 83% | 96% | 99% |
| An eighth, beyond the quickest trip | 39% | 61% | 72% | 90% | 97% |
| **The same, only while most calls fail** | 42% | 61% | 71% | 91% | 98% |

The third row would take a long link for a full one. The fifth was a regression that an independent test found: on a real link it refused half of the live queries beside four background uploaders, and 75% for 7 s once the round trip had grown by 8 ms. Those queues were not theirs, and made nothing late. Both cases now lose none.

**Tests.** `a_queue_on_the_way_gets_calls_shed_and_neither_a_long_way_nor_a_freeze_does`, and `test_so_does_one_that_proxies_fill`. As an expected failure that asked for 480 answers a second, and **we reach only about 440.** Without shedding, the best of four lighter loads gets 385 from that network, so the test now asks for more than that. The old limit stays as an expected failure, over five seeds: `test_a_tenth_is_answered_there`.

**What is left.** At 3,000 everything is still missed: `test_so_does_one_that_is_sent_five_times_what_it_carries`.

**Cost.** A short list for each link. A lasting overload collapses for a moment whenever the window goes. If most calls fail for another reason while others' traffic queues, calls are shed for up to 5 s afterwards.
