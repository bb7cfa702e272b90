# 2208. One busy input stopped its tenant's reconstructions

**Found by** a reading of the core at 5ad347da, and shown in its harness. One input in 29 queries was always rebuilt wrongly, and the version was withheld though 97% agreed.

**Cause.** Each class has a floor of its own, and every query of that input counted as new evidence about its class.

**Fix.** A class does not count the input that it was last lost on. The average over all queries still does.

**Test.** `one_busy_input_that_is_always_lost_does_not_stop_them`.

**Cost.** One hash for each check that loses a class, and a reconstruction's input is kept until its check. That one input goes on being rebuilt wrongly, as any other may be. Two such inputs of one class still stop reconstructions.
