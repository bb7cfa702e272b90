# 7602. A token that was chosen again passed for an old disk

**Found by** an independent test of the fix of 7212.

**How it showed.** The admin token went from A to B and back, and the nodes' link to etcd was cut for a second meanwhile. They then followed no order, and a rolled-back version went on answering.

**Cause.** A node took any known key after a break for an old disk's.

**Fix.** The store's key says at which order its token came into use. One that came after the last order that the node saw is a choice. The key's own `order` would not do, since an order with the old token on an old disk raises that too. `status --check` now fails while a node follows no order.

**Test.** `test_nodes_follow_an_earlier_token_that_was_chosen_again_during_a_break`, and one in `node/trust.rs`.

**Cost.** One field, which 0.6 passes over.

**Left.** Commands of 0.6 drop the field. If one of them writes during that break, the nodes still refuse the token, and `status` says how to go on.
