# 720. A burst that was draining was taken for overload

**How it showed.** In an attack on [561](561-refusals-at-sight.md), we sent one small request on each of many connections at once, to a frontend with a deadline of 60 ms on a busy machine.
These are how many were answered, as the mean of four bursts, in each of two runs.

| Burst | `a4e8159` | With 561 | Now |
|---|--:|--:|--:|
| 800 | 800, 800 | 647, 509 | 800, 800 |
| 900 | 893, 900 | 448, 581 | 900, 900 |
| 1,000 | 1,000, 1,000 | 456, 569 | 638, 721 |
| 1,200 | 1,099, 1,200 | 499, 534 | 711, 565 |

**The cause.** The gate called it overload once the wait had grown by half a deadline, even if hardly anything was left to do. It then shed all that had waited.

**The fix.** That rule holds only while another half deadline of work is waiting, at the pace that the gate has kept since it fell behind.

**What 561 still costs:** a larger burst gets fewer answers than it did, as the table shows. In the gate's model, waiting longer to see if it drains made the refusals of a burst of 2,000 late.

**The test.** The gate's `a_burst_that_is_draining_is_answered_and_a_larger_one_is_refused_in_time` failed without the fix.

**The attack.** We sent bursts to a real frontend that was frozen while they came, so that they had waited already, on a slower machine. Of 800 it answered 218 to 544, with 300 or 30 ms between bursts, where `a4e8159` answered 409 to 655.
Of 2,000 it answered up to 23, and `a4e8159` up to 59. So the cost above is there for smaller bursts too if the core is slow. Every request got a response. We did not time the refusals.
