# 2600. An input harmed more than four backends

**Found by** `make audit` at f207bec9, on an overloaded machine. One input crashed backends five times in 14 s, and its queries got `deadline`, `deadline`, an answer, and then `quarantined`. The record is gone. The same scene ran 24 more times under less load, and never cost over four, so we cannot prove which path it took.

We first suspected that the CPU's answer had cleared the input. It had not, or no quarantine would have followed. Reading found three others.

| Cause | Fix |
|---|---|
| Reports of parity queries and smaller jobs counted only once the model itself had been harmed. An input whose own jobs met CPUs, or had no room, then still had three. In the core's harness it harmed six. | They count against each new query's servers and its copies' jobs, unless a backend has lately answered the input. |
| A query's smaller job that hung was not counted as hanging. | It is. |
| The check of a reconstruction has no task, so its loss was held against no input. A CPU that answers the parity query makes such a check possible. | It is reported like any job. |

The first fits the audit's sequence: two smaller jobs for each of two queries, and then an own job beside a copy that a CPU answered.

**Tests.** `backends_that_an_input_crashed_in_parity_queries_count_among_its_four` and the next in `lost_backends.rs`. The second cause has no test of its own.

**Cost.** A good input whose parity query was on a lost backend has one server fewer for its next query. A query on backends takes two more lookups, which we did not time.

**Left.** Frontends learn of each other's reports through the store. If that takes longer than the time between two copies, each counts for itself, which has an expected failure.
