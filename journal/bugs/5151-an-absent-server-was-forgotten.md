# 5151. An absent server of 0.5 was forgotten

**Found by** an independent test of the fix in [5103](5103-an-upgrade-gave-two-exact-answers.md).

**How it showed.** On AVX2, the last server of 0.5 was restarting as the first upgraded one loaded an int8 version. Once it was back, one input's exact answers were 0.09 to 0.17 apart.

**Cause.** The upgraded server chose its method by the reports that were in the store just then. With no old server there, it took exact sums. A fleet that was stopped for its upgrade changed its scores in the same way, with no order.

**Fix.** The version's own record says whether it is from before 0.6: its known answers are not binding, or it has none and did not waive them. With no old server in sight, such a version saturates if 0.5 would have on the machines that are there. The recorder's processor cannot decide that, since it may have been a laptop.

**Test.** `test_a_version_of_0_5_keeps_its_sums_while_no_old_server_is_in_sight`.

**Cost.** A fleet that is upgraded all at once now keeps 0.5's wrong sums until `record-answers`, as any other does, and `status` asks for it. So does such a version if 0.6 has served it and the store has lost that precedent.

**Left.** If 0.5's servers were of several kinds, they had several arithmetics already, and no precedent can match them all. `test_an_upgraded_server_keeps_its_scores_among_several_kinds_of_0_5` is the expected failure.
