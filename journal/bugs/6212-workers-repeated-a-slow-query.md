# 6212. Workers repeated a slow query, and served nothing

**Found by** an independent test of [6210](6210-a-full-server-was-wrong-for-over-four-seconds.md)'s fix, which caused it.

**How it showed.** A detector that takes 0.1 ms answered one image in nearly a second, just inside its timeout. Once a neighbour slowed the machine, a server of one lane refused ordinary queries for 6 s or more, in four runs of five.

**Cause.** Each worker repeats an earlier query before its term, and had kept that one. It overran, and its replacement got the same query. Only a model that may hang had a limit on such a query's time.

**Fix.** Workers repeat no query that took over four times as long as the probes do, unless it took under 20 ms. Checks, which have idle time, still may. That test then had no refusal in five runs.

**Test.** `only_a_check_repeats_a_query_that_was_far_slower_than_most`. No independent test has tried this fix.

**Left.** If all of a model's queries are that slow, its workers repeat none, and a full server finds a fault that no probe shows as late as it did before 6210.
