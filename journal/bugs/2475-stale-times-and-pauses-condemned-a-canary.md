# 2475. Stale times and pauses condemned a sound canary

**Found by** an independent reading of the tests ([2380](2380-tests-that-were-looser-or-left-to-chance.md)), which left two expected failures.

**Cause.** When both versions miss a request, the canary is excused if its mean run is within a tenth of the old version's. That compared two means whatever had gone into them.

| What went in | Fix |
|---|---|
| A pause, which lengthened the runs under way. 156 of 160 misses were held against the canary | A run through a pause of the frontend's of over 100 ms is left out. While it compares versions, the frontend wakes ten times a second to see those. Each mean also leaves out its longest run if that stands out, and the long ones that ended with it, which covers one pause of a server alone |
| The old version's times from before the servers slowed down. There were 253 doubts for 82 answers | If the canary has never been as quick as those, the old version is timed again on blank rows |
| Chance, where runs differ much | Three standard errors are allowed on top, by the old version's spread |

A canary with another input is now excused in the same way, unless that input is larger.

**What failed.** Leaving out the longest runs alone did not help, since four pauses fell within about ten runs. Then we froze whole tests for 2 s in every 7 to 13, and 5 of 16 runs failed. Jobs that had only queued through a pause were left out too, and so were runs that were longest by mere jitter. With those kept, and a retrial's waits counted in looks, 24 of 24 passed. We did not use the median, which would excuse a canary that is very slow on a few inputs.

**Tests.** `test_so_it_does_if_the_machine_pauses_in_its_first_runs` and `test_nor_does_it_if_the_old_version_was_timed_only_on_a_quicker_server` were expected failures, and pass with the same workloads. `test_so_does_one_with_another_input` failed before too. The tests of canaries that must go are unchanged.

**Cost.** While both versions miss, up to 64 more inferences a minute for each frontend. A query stores one more timestamp.

**What is left.** If the servers slow down after the canary has begun, with all the traffic, it may be the cause, and is rolled back. `test_a_canary_goes_if_the_servers_are_too_slow_for_most_of_its_time` asks for that.
