# 1070. A backend's labels were never compared

**How it showed.** An independent check of the clients and backends found it. A real MLServer was killed, and came back with an older file under the same name. That file differed only in a table of ids, in a threshold for tags, or in a list of boxes of open length.
Nearly every answer was then wrong and marked `exact`, for good, and the log said that the backend had passed its checks.

**The cause.** Rounding can flip a whole number, a flag, a text or a length in a near tie. So those were compared only for a model with no floats at all.

**The fix.** The reference compares them too, and its own output goes in place of one that differs. To tell rounding from a wrong file, it moves each pixel by one level. An output that stays the same then could not have been flipped by rounding, and counts as far off.
One that changes takes no backend out of service. It starts a probation, unless the operator has given `--tolerance`. Probes and spot checks still go by the floats, so that one near tie cannot keep a sound server out.

The cost is up to four more inferences on the CPU for each answer that differs. Without `--tolerance`, a backend that often breaks ties in another way stays on probation, at the CPU's speed.

**The test.** `tests/test_wrong_labels.py`. Ten of its eleven cases failed without the fix, and the last shows that an honest engine with a tolerance is left alone.

**The attack.** An independent check got no wrong answer from an old table of ids. With `--tolerance`, a long output passed whole ([1095](1095-one-loose-label-excused-a-whole-output.md)), and honest engines were put out ([1094](1094-an-honest-engine-was-put-out-for-its-labels.md), [1112](1112-a-client-chose-the-labels-that-flip.md)).
