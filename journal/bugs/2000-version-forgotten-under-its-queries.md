# 2000: A version was forgotten while its queries waited

**Found by** a review of the design at 5ad347da, and then shown on real processes by an independent test.

**How it showed.** A long query outlasted a rollback and a second start of its version, while a background query of that version waited for a lane. When the long one ended, the frontend panicked and exited.

**Cause.** A frontend kept a version while anything else held its `Arc`. A bundle that is loaded again is another `Arc`, and each task that ended put its own there. So the old query left one that nobody held, and the next upkeep dropped the version.

**Fix.** A version keeps weak references to its other loads, and stays while any load is held. That costs one weak reference for each load in use.

**Not chosen.** Adding the version again where it panicked would lose its timings and its evidence on reconstructions. A count of tasks for each digest would have to follow every way in which a task or a check ends. Neither was built.

**Test.** `a_query_that_outlasts_a_reload_of_its_version_strands_no_newer_one`, in `crates/core/tests/frontend/late_binding.rs`, fails without the fix.
