# 2360. An offer that release 0.4 could not match

**How it showed.** An independent test of the fixes at 4747d245 deployed logits of unknown form, and went back to 0.4. That release refused to roll out the same file as the next version.

**The cause.** The record said that the version would "give logits". Release 0.4 asks the same words of a successor, and never writes those.

**The fix.** The record names no form, and this release reads that as logits of some kind.

**The cost.** Release 0.4's command does not notice if such a version's successor gives probabilities.

**The test.** `test_release_0_4_can_roll_out_a_successor_to_logits_of_unknown_form`.
