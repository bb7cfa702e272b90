# An idle fleet asked for more servers

**Found by** an independent test of the operator's tools at 11ee8e25. `TailcutNoRoomForParity` was pending in both of its runs while the servers were idle.

**Cause.** `tailcut_cover_ratio` moves only as queries are admitted, so it stayed at 0.43 after the last one.

**Fix.** The alert leaves out frontends that have had no query for five minutes. The gauge still shows its last value.

**Test.** "The cover that an idle frontend last had says nothing" in `alerts_test.yml`. The original run was not repeated. **Cost.** None on a query's path.
