# 2357. A lower priority made no way

**How it showed.** An independent test of the core at 952d516f sent a slow model's queries with `priority=2`. A quick model beside it then missed 21%, where it had missed none.

**The cause.** Only queries of the default priority made way for a quicker model. Numbered levels wait behind those, but their jobs could not be stopped.

**The fix.** Every query that does not yield anyway can make way, and goes back to its own level when it has no more time for that.

**The cost.** Such jobs may now be stopped and run again, as those of the default priority are.

**The test.** `a_slow_model_makes_way_at_a_lower_priority_too`.
