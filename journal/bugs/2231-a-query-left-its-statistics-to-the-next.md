# 2231. A query left its statistics to the next

**Found by** the expected failure of entry 2137: a model that reads its batch normalisation's running statistics, in a branch that a draw chooses, was taken for damaged. Writing its test showed worse. With no draw, such a model's answer depended on the queries that its worker had run before, and was marked exact.

**Cause.** In training mode, ONNX Runtime writes those statistics over the layer's weights.

**Fix.** The layer runs twice: once with a momentum of 1, which changes nothing, and then as it was, on copies of the first run's statistics. A plain copy of a weight would be folded back into a weight. Every answer is now that of a freshly loaded model.

**Tests.** `test_no_query_leaves_its_statistics_to_the_next` and `test_nor_is_such_a_write_that_the_model_reads`. The two in `tests/test_fresh_copies.py` needed a model that still changes itself, and now use a regular expression.

**Cost.** Such a layer takes twice its time, which was not measured. Other models are loaded as before.
