# A rollback's load starved

**Found by** the check of entry 1620, where a rollback in overload took 12.2 s.

**Cause.** We did not trace that run, but found one way to it. An urgent load begins in idle time if there is some at that moment. If that then ran out, it waited for 10 to 20 s like any other.

**Fix.** It waits for 1 s. With a library that stalls all work in idle time, a rollback took 2.1 s, and 17.4 s before. **Test.** `an_urgent_load_that_gets_no_idle_time_soon_stops_waiting_for_it`. **Cost.** Busy servers then all load at once.

**Still open.** A process that is killed in the idle class can hold a lock that forks need (entry 1800). It cannot leave that class without a privilege, and one that is left to finish takes the same lock as it exits.
