# 2268. A silent member of etcd outlasted the servers' grace

**Found by** an independent test of the operator's tools at 952d516f.

**How it showed.** With one follower of three paused, `configure` got 15 of 1,933 queries refused, and a rollback 3 to 5. The pause alone cost none.

**Cause.** Servers enforce an order after 2 s. A frontend on the paused member heard of it only then, and left that member after a further 3 s with no answer.

**Fix.** A server tells its frontends at once that an order is coming. One that then cannot read the store within 0.7 s moves to another member, with all of its calls.

**Test.** `a_call_leaves_a_silent_member_when_it_is_told_to` covers the move. No test in the suite covers the whole race, since its outcome depends on the machine's speed. In two more runs of the first test, neither order cost a query.

**Cost.** One more announcement on each link for each order, which was not measured. A frontend that moves reads the store whole. In a large fleet it waits longer first, so that a busy etcd is not taken for a silent one.
