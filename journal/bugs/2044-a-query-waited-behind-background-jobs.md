# A query waited behind background jobs

**Found by** an independent test of the core at `5ad347da`. With four lanes on one core, background work added three inferences to each live query.

**Cause.** A query stopped a job only for its lane, and then waited for a core in the order of arrival.

**Fix.** Queries get cores first, and stop jobs that yield for those too.

**Test.** `test_a_query_takes_the_core_of_a_background_job_though_lanes_are_free`. **Cost.** Such servers now lose some background work, as others do.
