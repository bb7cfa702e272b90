# 2413. Patient queries were refused late in a pause of every server

**Found by** an independent test of the core at e63038ca. In a pause of 4 s, 35 of 50 background queries were `unavailable` at once.

**Cause.** After 2 s a frontend closes a silent link. The queries that it had were kept ([2153](2153-a-patient-query-outlasts-a-pause.md)), but new ones found no server.

**Fix.** For 8 s after it has so closed its last link, a query waits if its deadline lies beyond that. By then the servers' leases have ended.

**Test.** `a_patient_query_that_comes_late_in_a_pause_of_every_server_waits_for_them`.

**Cost.** A frontend that is cut off from every server holds such queries for up to 8 s before a proxy can try another.

**Left.** A query whose deadline falls within those 8 s is still refused at once, so that it has time for another frontend.
