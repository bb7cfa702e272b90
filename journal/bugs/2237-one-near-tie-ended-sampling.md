# 2237. One near tie ended sampling

**Found by** the check of entry 2033. With `--backend-sampling` or an accelerator, one input on the border between two labels got every later answer compared on the CPU, until the next load.

**Cause.** Any difference counted as catching the engine out, though a sound one may round a tie the other way.

**Fix.** If the reference itself gives the engine's label for an image that is one grey level away, the difference starts only a probation, and that input is always compared.

**Tests.** `test_near_ties_cost_no_answer_and_no_server` and `sampling_resumes_after_a_near_tie_and_not_after_a_wrong_answer`.

**Cost.** Once the probation is over, another near tie can leave with the engine's label, as any could before the first was seen. A backend's default compares every answer, and is not affected.

**Still open.** A steady stream of new ties keeps renewing the probation, and `known_issue_one_clients_near_ties_…` shows that. We built no fix, for this reason: an output that is only a label does not show whether its input was a tie. So whatever share of answers goes uncompared, the same share of those ties leaves with the wrong label.
