# 1245. The store went down, or back in time

An independent check of [1240](1240-one-rule-withdraws-a-version.md) and [1241](1241-a-dead-node-blocks-no-order.md), on etcd with recording clients, found these. `7f21f53` had none of the first three.

| Scene | Before | After |
|---|---|---|
| A rolled-back version is mirrored, a frontend is cut off, and etcd is wiped | It gave 348 of 348 answers from that version | None of 390 |
| Servers are cut off, and etcd is restored from before a `configure` | 1,391 queries refused | None of 1,258 |
| A frontend is cut off for 75 s, and then etcd goes down | It refused everything | None of 663 |
| A server is killed while etcd is down | `rollback` failed for good | It succeeds |
| `rollout canary 0` beside a cut-off frontend | 136 answers after it returned | None |

**The number went backwards.** We had taken the store's number for the time of a reading. The rule is that what was read later is later. So each model's terms have a number, which never falls and rises with each change that the node reads. That cannot help a frontend that starts after a restore, so frontends also read the store every 4 s, and do not defer to terms that they heard before their last reading. We rejected trusting any frontend with a lease, as a lease outlasts a cut by 12 s.

**Rounds stopped a frontend in an outage.** We had thought that the price of succeeding beside dead nodes. But a node that is cut off differs from a dead one: its peers hear from it. They now name it in their records as a partner. Such a pair serves through an outage, and fails an order if both are then absent. Only peers that have missed a round are named, so a plain outage causes no writes. This replaces a rule that paused the rounds while many servers were cut off.

What is left takes three faults: a node is unheard for a minute, comes back without the store, and then its peers lose the store too. It then refuses. It cannot be otherwise, as orders have been told that it is dead.

**A witness tried once.** It now reports a process's end as soon as the store is back.

**`7f21f53` erased known answers** whenever it rewrote a model's record. Their digests now have a copy in `lasting`, whose unknown fields it keeps. They stay in the record too, which a folder shows first. A running server also fetches answers that come after its load, so that it can restart without the bundle store.

**Orders beside nodes that follow a lost store** hung, succeeded or blamed a firewall. They now fail with the advice that `status` gives.

The tests are in `tests/test_store_outages.py` and `tests/test_known_answers.py`. Nine of the ten failed before. The other, of a server killed before it joins, had been mended when servers began to see frontends end.
