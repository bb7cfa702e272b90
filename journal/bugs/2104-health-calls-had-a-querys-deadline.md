# Calls for health had a query's deadline

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** Over a link longer than the default deadline, a proxy refused every call for health or metadata, though patient queries passed.

**Cause.** Such calls can name no `timeout`, and got the default. So did the proxy's check of a token.

**Fix.** A call that runs no model has at least a second.

**Test.** `test_health_and_metadata_pass_a_link_that_is_longer_than_the_deadline`.

**Cost.** One that meets a frozen frontend moves after 100 ms, in place of 6.
