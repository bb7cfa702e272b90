# 683. A canary whose misses were all excused was promoted

**How it showed.** A slow canary filled the one server, and could meet no request's 190 ms. The old version needs 100 ms, and found no room for the retrials. The canary was promoted as one that had had no traffic.

**The cause.** Such a miss was forgotten if the old version had less than twice the time that it needs ([journal 522](522-a-canarys-miss-gets-a-retrial.md)).

**The fix.** It is forgotten only if the old version could not have answered at all. Otherwise it is doubtful, and a canary is not promoted while most of its requests are missed or doubtful ([journal 530](530-a-canary-starved-the-old-version.md)). The cost is that a flood of such requests can fail a sound rollout, if it fills the servers and is most of the canary's traffic. The old version then stays.

**The test.** `test_a_canary_that_fills_the_servers_goes_though_the_old_version_has_little_time_to_spare` in `tests/test_canaries.py`. It failed before.

**The attack.** On real processes, it costs more than is said above. A sound canary with all the traffic can be rolled back though no server is full ([755](755-timeouts-that-are-seldom-met.md)).

So can one whose clients fill the servers, with timeouts of once to twice the old version's best time. That looks just like this bug, so it stays, and `test_a_sound_canary_stays_though_its_clients_fill_the_servers` is expected to fail.
