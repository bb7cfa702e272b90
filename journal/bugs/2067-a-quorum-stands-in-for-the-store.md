# A quorum stands in for the store

Independent fault tests at 5ad347da found three faults with one cause.

- After one machine with a frontend and a server lost power, every `rollback` and `undeploy` failed.
- Such a pair, if it was only cut off, served a withdrawn version without end.
- After 64 later losses its records were dropped, and the order then succeeded while the pair served on.

Any frontend and server that lost the store together took that for an outage. So each such pair had to be remembered, and there had to be a limit.

**The rule.** A frontend's record names a quorum: more than half of the servers that it follows. With no lease, it uses a server that has none only for 10 s after a quorum has vouched for that bundle. An order is in doubt only if the servers that have not heard it could make some absent frontend's quorum. Other records are swept, and the limit of 64 is gone.

- A vote is the announcement that a server sends on a new connection. So it cannot have waited in a buffer through a freeze, and servers of 5ad347da vote with no change to the wire.
- Membership may change during a cut. The quorum is a count, the frontend meets every quorum that its record may hold, and a server votes only if the rounds of [1241](../1241-a-dead-node-blocks-no-order.md) say that the store knows of the pair.
- The first vote is 4 s before the lease ends, on a thread that never touches the store, so an outage leaves no gap.

**Rejected without building.** A majority of the links that carry queries: their number falls with the load, so a quiet night during an outage would have stopped a frontend. Naming the voters in the record: each new server would rewrite every frontend's. Asking all of 600 servers: 200 frontends would open 40,000 connections a second. Beyond 128 servers a sample by name votes, which makes that about 5,000, or 25 for each frontend, and only while the store is down.

**Costs.** If half of the servers are lost while the store is down, the rest are not used. With two servers, that is one. An order that relies on votes running out waits 10 s more. With a sample of 75, a lost third of the fleet holds one of the eight samples' majorities about once in a hundred, by arithmetic, and the order then fails as it used to. In cells, the absent servers of all cells are counted against each quorum.

**What cannot be mended.** A majority that nobody reaches sees just what it sees in an outage of the store, through which it must serve. The order fails and names it, unless a wipe has taken its records. Two expected failures in `tests/test_cut_off.py` show that, and `--needs-store` chooses the other promise.

**Tests.** `tests/test_quorums.py`, and those in `crates/fleet/src/processes/table/tests.rs`. `pairs_do_not_pile_up_for_ever` asserted the forgetting, and gave way to three tests. In `test_two_that_vanish_together_fail_only_the_orders_that_they_could_break` the other server now starts after the freeze, so that the two are still a majority.
