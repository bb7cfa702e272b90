# Refused rows were counted as answered

**Found by** a check of clients' records against the metrics at 5ad347da.

**How it showed.** Clients were refused 528 rows, and the metrics counted 123.

**Cause.** Rows were counted before one refused row turned the whole request into a refusal.

**Fix.** Every row of a request that fails is a miss, with the request's cause if it has none of its own.

**Test.** `test_every_row_of_a_refused_batch_is_counted_as_refused`.

**Cost.** None to a query, since only the counts change.
