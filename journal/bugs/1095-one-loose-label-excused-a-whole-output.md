# 1095. One loose label excused a whole output

**How it showed.** An independent check found it while attacking [1070](1070-a-backends-labels-were-never-compared.md). A backend came back with an old table of ids for an output of the best 100, and its server had `--tolerance`. All 2,423 answers were wrong and marked `exact`.

**The cause.** An output counted as firm only if no nudge changed any of it. A nudge always moves something in a long list, so any content passed.

**The fix.** Firmness also goes by each value. An answer is mislabelled if it differs in most of an output's firm values. And wherever a comparison finds another label, the reference's output is the one that leaves.
An output that has no firm value at all still counts against no backend. The cost is that all four nudges now run for each answer that differs.

**The test.** `test_one_loose_label_does_not_excuse_a_whole_output` in `tests/test_wrong_labels.py` failed before.

**The attack.** An independent check only read the change, and repeated its case.
