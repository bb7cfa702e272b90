# 894. A load stayed at the lowest priority, and lost its probes

**How it showed.** `test_a_canary_that_is_too_slow_for_its_clients_rolls_back` timed out in 11 of 24 runs on overloaded cores. Beside two busy loops on one core, its slow model took 66 s to load.

**The cause.** A server that is serving loads at the lowest priority for 20 s, but looks at the time only between steps, and all the probes were one step. That took 43 s, since each of the seven ran until its limit. A probe that is stopped is left out, so such a server also had fewer probes to check itself by, or none.

**The fix.** Each run of a probe is a step, and one that reaches its limit at the low priority is run again at the usual one. The same load took 45 s with the first of those changes. The cost is that a probe which really hangs runs twice in the first 20 s.

The test that timed out then passed 8 of 8 runs, four at a time beside six busy loops on three cores, but took 55 to 71 s in all. So it and the other test of that model now wait for the load as long as the rollout does. All that they ask after the load is unchanged.

**The test.** `test_a_load_on_a_busy_core_does_not_stay_at_the_lowest_priority` in `tests/test_canaries.py`. It failed before.

**The attack.** A model that loops on all seven probes had each stopped at its limit, and loaded without them, as a model that cannot bear stripes may. One that loops on the warm-up's input was refused, and `status` said why. We saw no hang go unnoticed, and by reading, the second try has the same limit. The draws of a random model were still one step ([966](966-draws-stayed-at-the-lowest-priority.md)).

**The changed tests.** A second reader accepted the longer wait. The two tests are about the verdict on a canary, and ask the same of it as before. The load only sets them up, and nothing promises it in 60 s, while the rollout's 300 s still fail it. They are less strict about a load's time, which is how this bug was found. The new test guards its cause instead.
A third reader found them weaker for that, so they have their 60 s again.
