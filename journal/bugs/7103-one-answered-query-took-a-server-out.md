# 7103. One answered query took its server out of service for good

**Found by** an independent test of servers at ed0c19fc.

**How it showed.** Under a memory limit, a query that fitted once was kept as a sample. Its repeat did not fit, and the version left service.

**Cause.** Any error of a check withdrew the version, and only a check that passed changed the sample.

**Fix.** A sample that finds no memory is forgotten, by checks and by workers, and the check goes on with its probes.

**Test.** `test_a_query_that_no_longer_fits_in_memory_is_not_repeated_for_ever`.

**Cost.** Until the next query is answered, that check repeats none.
