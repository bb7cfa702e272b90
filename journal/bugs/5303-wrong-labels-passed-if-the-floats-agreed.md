# 5303. Wrong labels passed if the floats agreed

**Found by** an independent test of reconstructions and spot checks at `db498c4a`. It also suspected that a detector could give another number of boxes, which was so.

**How it showed.** A server flipped the label in every answer and left the scores alone. It passed every spot check.

**The cause.** Comparisons passed over whole numbers, text and open sides of shapes whenever a model had any floats, because rounding can flip those. But a version's servers compute with the same code, so between them nothing rounds differently.

**The fix.** `Bundle::disagreement` counts them, in spot checks, votes and both ends of a recheck. Only `--tolerance` allows a flip, and such a server has its own budget of labels against its CPU.

**The cost.** If `--inference-threads` adds in another order and that flips a near tie, the server is now disputed. It was giving another exact answer than its peers.

**The test.** `crates/bundle/tests/bundle/labels.rs`.
