# 2468. Drained frontends left the cells unkept

**Found by** an independent test of the operator's tools at e63038ca.

**How it showed.** In a fleet with cells, the first three frontends were drained, and a model was moved. One frontend refused every query for 2 to 4 s.

**Cause.** A frontend asked for the first three by name, and those that have said goodbye stay listed for a lease. So for 12 to 17 s nobody gave each cell the model's new servers.

**Fix.** It reads on past those that have left.

**Test.** `frontends_that_have_said_goodbye_keep_no_other_from_leading`.

**Cost.** One more small read each time their number doubles.
