# A restored folder named dead servers

An independent test of restores at 5ad347da had every query refused for 12 to 16 s after a folder store was copied back. The copy renewed the leases of earlier processes with the same names, and each server left its key to what it took for a living namesake.

A node now asks its kernel whether the holder has ended, and checks its keys as soon as it sees the store go back.

Test: `test_a_server_takes_its_name_back_from_a_process_that_has_ended`.

**Cost.** A node that finds a namesake reads one more key. That was not measured, and is on no query's path.
