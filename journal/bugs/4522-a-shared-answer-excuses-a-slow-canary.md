# 4522. A shared answer excuses a slow canary (open)

**Found by** a second reading of [the rule of nine in ten](4403-two-tests-that-failed-at-times.md). That allows for a lucky answer among the requests that name no version. But a canary is too slow only if it never answered a named request in time either, and a named request can have the same luck: it [gets the output](../1830-copies-cover-each-other.md) of another query's job that is about to end.

**To see it,** take `test_a_slow_canary_goes_though_requests_that_name_it_fill_the_servers`, and add a client that keeps naming the canary with a `timeout` of 190 ms and one of the others' photos. The canary was not rolled back in one of three runs. With three patient clients in its place, it was rolled back in all three, and the quickest named answer took 0.4 s where a job takes 0.9 s.

| Option | Verdict |
|---|---|
| Nine in ten of named requests too | It would condemn sound canaries. In `test_a_sound_canary_stays_though_its_clients_fill_the_servers`, only the first few of 64 named answers do not queue. |
| The core marks an answer that came from another query's job, and the trial does not time it | The right fix. It runs through `Answer`, `Prediction` and `TrialEntry`, and there was no time to test it on real fleets before the release. |

The rule of nine in ten is no worse than the one before it here. With eight or nine requests, one lucky answer still defeats it.
