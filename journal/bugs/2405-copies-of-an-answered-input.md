# 2405. Copies of an input that had just been answered reached every backend

**Found by** a review of the promises ([542](542-an-input-that-turned-harmful.md)).

**Cause.** An answer freed an input's copies from their three shared jobs for 5 to 10 s.

**Fix.** On backends it no longer does. Entry 542 gave that up since copies would queue behind each other, but by now the first output answers all that wait. A model that draws random numbers keeps the old rule, since each query is owed its own draw.

**Test.** `a_burst_of_an_input_that_has_just_turned_harmful_reaches_four_servers_at_most` was an expected failure. The test that asserted the old rule now does so for random models alone.

**Cost.** A load test that sends one image to backends runs three jobs at a time for each frontend, and so measures too high a throughput.
