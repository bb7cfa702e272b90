# 920. A flood of hasty requests got ordinary ones refused

**How it showed.** In an attack on [801](801-the-gate-kept-requests-past-their-deadline.md), 250 connections sent requests with 5 ms to a frontend on one core, as fast as it refused them. Another client sent 200 ordinary requests a second. A third of those were refused, where hardly any had been.

**The cause.** Sixteen of the flood went ahead in every round, and all the others cost a look at their `timeout`. The queue moved so much more slowly that its wait passed a quarter of the deadline, at which the gate sheds.

**The fix.** Once the places ahead have run out in three rounds in a row, no newcomer goes ahead until the queue has emptied. So during such a flood an honest hasty request queues too, as it did before 801.

These are the means of 14 runs of a second each, taken in turns with one build on a busy machine.

| | Ordinary requests refused, of about 197 | The flood's refusals over 10 ms late, by the client's clock |
|---|--:|--:|
| With 801 | 67 | 6,546 |
| With this fix | 5 | 634 |
| If nobody ever goes ahead | Under 1 | 103 |

With 350 connections the wait is too long either way, and nearly half of the ordinary requests were refused, before 801 as after it.

**The test.** The gate's `a_flood_goes_ahead_no_more_until_none_waits` failed without the fix.
