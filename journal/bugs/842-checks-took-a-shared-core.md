# 842. Checks took a quarter of a shared core, or more

**How it showed.** With a server and its Triton on one full core, [comparing a cheap model's answers](602-weights-that-change-in-a-running-backend.md) cost up to 40% of the rate.

**The cause.** Comparisons had a quarter of a core however few there were, and could save that up for 4 s. The statistics, and a twentieth of a core for each model's audits, came on top.

**The fix.** All three draw on one account of CPU time: a sixth of a core, or a third if the server has two or more. It can be saved up for a second. Comparisons stop first when it runs low, and the statistics are always read.

Rates on our shared machine varied twofold between runs of one build. So we took the share of the full core that was left to the model's own process, against a build with all three checks taken out. Each figure is a run of 6 s.

| That process's share | No checks | Before | After |
|---|--:|--:|--:|
| Triton, the demo's model | 0.245, 0.240, 0.243 | 0.193, 0.207, 0.188 | 0.218, 0.215 |
| Triton, a model of a little under 1 ms | 0.272, 0.278, 0.282 | 0.212, 0.215, 0.215 | 0.252, 0.262 |
| MLServer, that model | 0.83, 0.82 | 0.68, 0.70 | 0.69, 0.68 |

That is 7% to 17% lost, where it was up to 23%. The statistics alone took 5% to 8%. The cost is that on one core, fewer answers are compared before they leave once the backend is nearly full.
A real MLServer that shared a core with its server was given other weights under four clients, three times. None of 12,989 answers was wrong. A probation is not counted, and a quota of under one core counts as one.

**The test.** `all_checks_together_take_a_sixth_of_a_core_for_each_of_two` and `audits_go_on_however_dear_the_counts_are` in `crates/server/src/spare_time.rs` hold the rule. They came with the code that they test, so only the measurement shows the old one.

**The attack.** The new tests no longer asked `begin`, so they did not hold comparisons to the account. They do again.

A second attempt gave a real MLServer other weights for the demo's model under four clients, twice with cores to spare and twice on one core with its server. The server left service each time. On the shared core none of 6,845 answers was wrong, and we did not count the others.
