# Late refusals in overload

**Found by** every outside check of the promises so far. It is narrowed here, and still open.

**Cause.** Refusals had at most three quarters of the thread, so they were late at loads that it could have refused in time.

We tried refusing before answering in the gate's own model: 40 us an answer, 16 us a refusal, 60 ms, and 8,000 connections. Each cell has the answers and the late refusals in a second.

| Requests a second | As it was | Always refuse first | The same, with 3,000 connections |
|--:|--:|--:|--:|
| 40,000 | 14,700 and 0 | 3,600 and 0 | 3,600 and 0 |
| 55,000 | 19,300 and 14,000 | 3,500 and 0 | 3,500 and 0 |
| 75,000 | 20,800 and 10,250 | 0 and 62,250 | 0 and 0 |

**Fix.** Refusals take every round once the oldest has waited two thirds of a deadline. At 40,000 over 14,000 are still answered, and at 55,000 none is late.

**Test.** `refusals_take_more_than_their_share_if_that_keeps_them_in_time`.

**Cost.** In that band, most answers: some 3,000 to 5,000 are left of 19,300.

**What cannot be mended.** Beyond 62,500 a second the thread cannot even refuse. Bounding connections hides that in the model, with no answers at all. In fact the rest would wait in the listener's queue, or be reset with no refusal. A freeze is the same: 3,000 refusals take 48 ms to write, whatever their order.

On real processes, five floods of 20,000 a second left 12,105 refusals late before, and 12,486 after. That is one run each, of a development build on a very busy machine, and far beyond the band. So the gain is shown only in the model.
