# Compressed requests were refused with seconds left

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** Of 480 gzipped requests from tritonclient with a timeout of 20 s, 255 were refused after 45 ms. A proxy even said `deadline`.

**Cause.** That client writes `parameters` last. While a body waited to be decompressed, it was held to the default deadline.

**Fix.** No rule can be right for a body that has not been read. Refusing the format would break tritonclient, and waiting for ever would make hasty requests' refusals late. So a body goes by the longest timeout that others have turned out to have in the last second, and is not refused before one has been read. A proxy that never saw the timeout says `overloaded`.

**Test.** `test_compressed_requests_wait_for_as_long_as_the_timeout_at_their_end_allows`.

**Cost.** A hasty compressed request among its tenant's patient ones can be refused late, and a lone patient one among hasty ones is still refused early.
