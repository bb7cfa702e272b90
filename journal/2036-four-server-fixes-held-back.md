# Four fixes to the server, held back

[The patch](2036-server-fixes.patch), against 5ad347da with the fix of entry 2035, aligns inputs, gives each worker its own draws, compares every answer of a backend, and probes the workers that serve.
Each case that first showed those bugs passes with it. It is not applied, because four older tests fail:

- `test_a_query_that_hangs_only_in_the_fresh_copy_is_stopped` and `test_a_probe_that_hangs_in_its_fresh_copy_holds_up_no_query` provoke their hang by a repeated draw, which is one of the bugs. They need successors as strict.
- Both floods of `test_a_flood_ends_no_server` missed too many: 4 and 11 of 4,000, where 3 are allowed. The cores were overloaded, but the new probes also occupy the spare worker, so it may be a regression.

Its costs are not measured.
