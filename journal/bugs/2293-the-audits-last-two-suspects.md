# The last two suspects for the audit's late refusals

**Found by** the review of the design that named five ([2109](2109-a-door-listened-while-cold.md)). Neither was caught in the act.

**The serving thread started workers.** Workers of low priority end when idle, and starting a thread takes locks that an ending one holds. One that lost its core just then would hold up every query. A thread of their own now starts them. We did not keep them all alive, since a killed process keeps its sockets until each has had a core to exit on.

**The last timer fired at the deadline,** and so up to 2 ms after it. It is now set a 64th of the request's time earlier, and at most 2 ms. A full 2 ms for every request would cut off the answers that dispatching holds until a 32nd is left. So under 128 ms it can still be late, by less than before. It fires only if dispatching is behind.

**Tests.** `the_thread_that_serves_starts_no_worker`, and `the_last_timer_may_fire_late_and_cuts_no_dispatching_short`, which checks only the arithmetic.

**Cost.** One more idle thread, and one more switch of threads for a job that finds no worker. That was not timed.
