# 801. The gate kept requests past their deadline, with no overload

**How it showed.** In the runs of [800](800-dispatching-held-the-thread.md), requests with 5 and 60 ms were refused up to 140 ms late, as not yet read.

**The cause.** Even at rest, about one request in 32 waits for the gate's next round, and so does all that comes behind it. A round ends only when dispatching has caught up, which after a few large batches takes long. A request that waited had no timer.

**The fix.** One that has 10 ms left, or a quarter of the usual deadline if that is less, goes ahead. So does an HTTP request whose `timeout` does not show in its first 4 KiB. Only 16 may do so between two rounds, and none that found 256 waiting,
so a flood of hasty requests queues as before. A request that must wait now costs a look at its `timeout`, and a timer.

**The test.** The gate's `a_few_whose_time_is_nearly_up_do_not_wait_for_a_round_to_end` failed without the fix.

**The attack.** We flooded a frontend with hasty requests from 100 to 4,000 connections, and with large JSON whose `timeout` does not show. Each request had one response. Patient ones fared as before, but [ordinary ones were refused sooner](920-a-hasty-flood-got-others-refused.md), which is mended.
