# 5424. `train` measured saturated sums

**Found by.** A lead from reading, at db498c4a.

**How it showed.** On AVX2 without VNNI, `train` got 1,048,544 for a product in int8 that is 2,072,640. So it took other scores for a quantised model's than a server gives, and calibrated on those.

**The cause.** Servers mend such a graph, and `train` opened it as it was.

**The fix.** If one small product shows that this processor saturates, `train` has the executable mend each quantised graph with the server's own code. The runtime's setting for this [misses some graphs and fails on others](../3042-no-sum-saturates.md).

**The test.** `tests/test_train_sums.py`.

**The cost.** One short process for each quantised graph, only on such processors.
