# 1051. `/classify` went to another model after the store was lost

**How it showed.** An independent check of the operator's commands found it. etcd was wiped under running nodes, and two models were deployed again in the other order.
`/classify` gave `unknown_model` after the first, and the wrong model's answers after the second.

**The cause.** The empty store numbered its models from 0 again. Only the nodes knew the old ranks, and they did not say.

**The fix.** A node's report has each model's rank, in a new field, `memories`. A model that was lost gets its rank back, and any other comes after all that the nodes know of.

The new test then showed a second cause. A node watches the records and `lasting` apart, and put a model last when only the first had it. It now keeps the rank where the record agrees with what it knew.

**What is left.** Nodes of older releases report no ranks, and nor does a node that has not reached the store again ([1052](1052-a-lost-models-next-version-served-at-once.md)).

**The test.** `test_classify_stays_with_its_model_in_whatever_order_the_store_is_filled_again` in `tests/test_lost_stores.py` failed before.
So did `models_keep_their_order_whichever_watch_lags_as_a_lost_store_is_filled_again` in `crates/fleet/src/node/records/tests.rs`.

**The attack.** An independent check wiped a secured store and filled it in the other order, and `/classify` kept its model.
