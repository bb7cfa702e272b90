# 7404. Alerts fired on sound fleets

**Found by** an independent trial as a new user at db498c4a, with the shipped rules in Prometheus. The last two rows came from looking for the same mistakes.

| What showed | Cause | Fix |
|---|---|---|
| `TailcutAgreementFalling`, for good | A version with no parity model reported an agreement of 0. | It reports none. The rule also passes over a version that was never above its floor, which covers frontends of 0.6. |
| `TailcutMissingDeadlines` and advice in `status`, during `tag` | Refusals of background work counted as misses. Its answers also hid live misses. | Queries have a label `priority`, and rules, the dashboard and `status` judge the live ones. |
| `TailcutNoRoomForParity` when idle | A version's cover moved only with its queries. Short deadlines lower it too. | It is forgotten 5 s after the last query. The rule needs a server that is 70% busy. |
| `TailcutFrontendNearlyFull` and more frontends, during `tag` | Decoding in the background counted as demand. | Its CPU time is taken off, as servers do. |
| `TailcutServerSuspected` before the first deploy | A server with no model is `out`. | The rule waits until some server has one. |

**Test.** `test_a_backfill_is_counted_apart_and_a_model_without_parity_has_no_agreement`, `a_shortage_of_cover_ends_with_the_queries`, and four cases in `alerts_test.yml`.

**Checked** in a real Prometheus with the rules' windows cut to 15 s, on five servers with a parity bundle, a bare classifier, a tagger and an embedding. No rule held with no model, when idle, when half busy, during `tag`, or 20 s after an overload. An overload, a killed server and a killed frontend each raised their own.

**Cost.** `queries_total` and `query_duration_seconds` have twice the series. The counts in `status --json` and on the live page leave background work out.

**Left.** A request that is refused before it has been parsed counts as live, unless its URL says `priority=background`. Reading a backfill's uploads still counts as demand, since the thread that serves live queries does it.
