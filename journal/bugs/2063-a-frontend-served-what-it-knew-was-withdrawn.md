# A frontend served what it knew was withdrawn

A review of the design at 5ad347da found two faults, and fault tests showed both. A cut-off frontend that four servers had told of a rollback sent all that traffic to a fifth. A frozen pair under `--needs-store` answered as it woke.

Each link was judged alone, and the lease was a flag that another task set. Now the latest terms from any link bind all links until the store has been read again, and servers announce undeployed models outright. A frontend checks its lease by the clock as an answer leaves, and a server corrects its announcement before it sends anything.

[2067](2067-a-quorum-stands-in-for-the-store.md) deals with a pair that nobody reaches. The clock is monotonic, so it misses a suspension that stops it too.

The last two tests in `tests/test_quorums.py` cover these. The first fails on 5ad347da. The second is of a race, which that release won in our one run.

An independent test of this fix found an outage. After a wiped store was refilled differently, one restarted server announced the new store's terms, and those bound every link. Terms now bind no other link if the frontend has itself read that model's record and declined it. Test: `test_one_server_that_follows_a_refilled_store_stops_no_other`.

**Cost.** A frontend checks each offer against the latest terms, and under `--needs-store` reads the clock for each answer. Neither was measured by itself.
