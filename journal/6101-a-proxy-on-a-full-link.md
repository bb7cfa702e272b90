# 6101. A proxy on a full link

**The limit below is no longer in tailcut.** [It was taken back](#it-was-taken-back).

## The problem
A proxy missed far more than a capped link made necessary ([4543](bugs/4543-a-proxy-on-a-full-link.md)). We capped only the proxy's link ([the patch](6100-trials.patch)), where 4543 capped every node's, so our figures for the old code are lower. One proxy sent 400 JPEGs of 79 kB a second to four frontends, with a round trip of 2 ms and a model that took 3 ms and the decoding. A run lasted 6 s.

There were two causes.
1. **Its window grew until most calls failed again.** It also took every call before a receipt's for delivered, though small ones overtake large ones, and it did not count the time for which a body was still arriving.
2. **A ping waited behind the proxy's own calls, and passed for a silent frontend.** At 0.8 of the link it moved a call in twelve, which is nearly all that its budget allows, and those filled the link further.

## The design
**A call is refused if the calls ahead of it would take too much of its time.** That is their number, times what the way has lately taken for each. The limit begins only once most calls have queued and failed, as before. It starts at a third of a call's time, falls with each such failure and rises with each answer, so that about one call in twenty fails. This replaces the window of jobs, and `client/congestion.rs` has gone.

**A ping gets up to four times as long while calls still arrive slowly, and all of them left before it.** A frozen frontend among prompt ones is left as soon as before.

| Missed %, for each seed | At 0.8 of the link | At 1.9, where 47 is necessary | At 5, where 80 is |
|---|--:|--:|--:|
| Before | 1.8, 4.2, 2.2 | 64, 70, 69 | 91 |
| With [6100](6100-lost-packets.md)'s changes to TCP | 1.4 | 62 | |
| And the limit, dropped every 5 s | 2.3 | 55 | |
| And the limit is kept while it helps | 3.6, 7.4 | | |
| And the rule for pings | 0.8, 3.5 | 50 | |
| **And the two changes below** | 0, 0 | 52, 51 | 83 |

The last row's seeds were not tuned on, and ran in turns with the last two of the first row. The rows between have other seeds, and so have the runs at 5. The runs with 55 and 7.4 lost 6% and 8% of their CPU to the host.

## What failed
- **Letting every call in until the oldest had queued for an eighth of its time.** That keeps a burst on an idle way from being refused, but in a flood it let in several times what fits, whenever the way had emptied. At 5 it missed 92%. It now holds only while no call has just been refused.
- **Raising the limit by the same step for every answer.** When the way became 20 ms longer, one call was let through at a time, and the limit took seconds to rise. An answer in the first half of its time now adds ten times as much.
- **Not counting calls that have ended.** It was no better on real links (51% against 50%), and in simulation it answered nothing at a `packet_us` of 1,500.
- **The frontend's pace, for the proxy too,** was not built. It has one queue for all bytes, so a patient upload would get live calls refused that can overtake it.

## What it costs
These are missed % in the simulation of [2496](bugs/2496-proxies-kept-a-full-network-full.md), on one seed, before the step for early answers.

| `packet_us` | 200 | 400 | 900 | 1,500 |
|---|--:|--:|--:|--:|
| Before | 46.6 | 77.5 | 90.8 | 97.4 |
| After | **49.5** | 74.1 | 90.0 | 97.2 |

The limit counts calls and not bytes, so it refuses a small photo as readily as a large one. A sudden flood still loses most of its first 300 ms. A frontend that freezes while its proxy's link is full is left up to three patiences later.

## It was taken back
At full size, starved callers missed nearly everything ([6010](6010-all-of-kestrel-again.md)). The simulator then showed why. On a way that is slow and uneven but not full, calls fail whatever the load. Refusing some lengthens the gaps between deliveries, which passes for a slower way, until one call goes at a time.

| Simulated, two seeds: missed %; jobs a query | The window of jobs | This limit |
|---|--:|--:|
| A round trip of 8 ms, jitter of 3, and 30% stolen | 41; 1.11 | 68; 0.39 |
| 6 ms, jitter of 6, and 15% stolen | 64; 1.05 | 97; 0.05 |
| Frontends that stall 30% of the time | 7.1; 1.10 | 8.3; 1.09 |

Shared machines are more common than a proxy's full link, so the window of jobs is back, and the rule for pings went too. [The patch](6101-window.patch) has both. A second try should check that refusing has made the other calls quicker. `a_proxy_sheds_little_on_a_way_that_is_slow_and_uneven_but_not_full` fails with the patch.
