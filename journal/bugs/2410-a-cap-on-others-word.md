# 2410. A cap on other frontends' word let wrong servers back

**Found by** a review of SECURITY.md: a frontend's key can fence any number of servers ([2008](2008-any-node-could-fence-or-lift.md)). **It is still open.**

**The attempt** is in [this patch](../2410-a-cap-on-others-word.patch). Others' word bound a frontend for a fifth of its servers. Beyond that it told the accused server to serve again, fetched the accusing input from the servers that keep it, and held a vote of its own. Servers kept that input for as long as the fence.

We ran it on five real servers. In the last three rows, two of them were wrong alike and had been caught, and a new frontend then took 2,910 rows.

| | As it is | With the cap |
|---|---|---|
| Forged fences for all five | 5 out | 1 out |
| Sound servers still have the input | 0 wrong | 172 wrong |
| The sound servers have stopped | all refused | 2,910 wrong |
| Every process has restarted | 0 wrong | 19 wrong |

So it closes the hole, and gives wrong answers after ordinary faults. We took it back.

The second row could be mended by keeping the server out until the vote. The others could not. With no input or no witness, a reader has the same evidence for a true record as for a forged one. Nor does a second frontend's word help, since all have one identity.

**Two other ways.** Such a server could answer wherever a second agrees, as in a dispute. But two that are wrong alike agree, and forging that for every server would still miss 96% of `slice` ([2401](2401-two-wrong-answers-that-no-rule-prevents.md)). Or servers could sign their outputs and testify with their own key, which a frontend lacks. That would outlast the input. It needs signatures on the wire and in the store, a rule for replaced certificates, and servers that withdraw only on such proof. We did not build it.

**A sound server whose accuser has stopped** needs `unfence` for the same reason, if every copy of the input has gone too. A server may be wrong on that input alone. It then acts as a sound one does on every input that we can try, so any rule that clears the one clears the other. Only clients' photos on disk would avoid that.

**Tests.** `test_a_frontends_key_takes_out_no_more_than_a_fifth` and `known_issue_a_tie_ends_though_its_input_was_lost_with_its_frontend` are expected to fail. `test_no_majority_that_is_wrong_alike_lets_a_server_back` failed with the cap.
