# 252. A replaced server vanished from the fleet

**How it showed.** On etcd, a server was out for good if its namesake stopped over 5 s after it started, or if its keys were deleted.

**The cause.** A lease outlives its keys, and a node looked only at the lease.

**The fix.** At each renewal a node reads its own keys, and writes again any that is missing or holds another's goodbye. It leaves a living namesake's alone, so the two do not fight. A node that has been replaced says no goodbye. The cost is two small reads for each node every 4 s.

**The test.** `a_node_outlasts_a_namesake_that_stops_much_later` and `a_goodbye_leaves_a_successor_at_another_address_alone` and `nodes_write_their_keys_again_when_those_are_deleted_under_their_leases`, in `crates/fleet/tests/fleet`, failed before the fix. Neither of the review's reproductions shows it now. `test_a_report_that_came_back_from_a_backup_is_written_again` knew a renewal by a write that is no longer made, and now watches the lease itself.

**The attack.** On real processes, an old report that came back under the lease was never mended. See [journal 525](525-a-late-write-left-an-old-report.md).
