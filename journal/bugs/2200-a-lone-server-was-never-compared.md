# 2200. A server that was alone in its class was never compared

**Found by** the independent check of the changed tests ([2160](2160-the-changed-tests-checked.md)). The first server to be upgraded added 99 to a score for as long as it ran.

**Cause.** Spot checks asked only the same numeric class, and this release is a class of its own.

**Fix.** A server with no other of its class is compared with any, and any class votes on it. The question was how far two sound classes may differ.

| Bound | Why not, or why |
|---|---|
| That of the known answers, 0.002 or 0.1 | It holds only for most inputs. A sorted list or a threshold can turn the last bit into any difference, and one such input would fence a sound machine. |
| Several differences in a row | A client can repeat a near tie, and a detector that sorts thousands of boxes has them often. |
| None for a graph with such operators | It leaves detectors unchecked. |
| **Twice what a nudge of the input does** | Chosen. What magnifies rounding magnifies a change of one level too. The second server runs 16 nudges, in opposite pairs, and only after a difference of over 1e-4. |

A vote accuses a further server only if it differs from its own class, since that vote's input may not have been nudged.

**Tests.** `test_a_dispute_costs_no_server_of_the_previous_release` has its wrong server of this release again, beside the case with one of 0.4. `test_nor_does_one_whose_model_magnifies_their_rounding` and `near_ties_that_its_class_decides_otherwise_cost_it_nothing` guard the sound.
Two tests had let a server add 0.5 to 2 to a score, and asserted that it served on. One now expects a fence. The other keeps its three kinds of processor without the additions, and expects every answer to be right.

With EfficientNet-Lite2 on three servers of three classes, one of them of 0.4, 700 photos brought 16 checks and no difference. One that then added 0.5 to a score was kept out within 700 more.

**Cost.** A lone server's jobs get the 2% of spot checks that others get. Each difference adds up to 16 jobs.

**Left.** A lone server can be off by less than twice a nudge, and two that are wrong alike in a class of their own are compared only with each other.
