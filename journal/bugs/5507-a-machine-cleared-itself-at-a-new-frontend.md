# 5507. A wrong machine cleared itself at a new frontend

**Found by** an independent test of [the fixes for votes](../5300-evidence-is-about-machines.md), at `49754370`. Release 0.6 has the bug too.

**How it showed.** Two machines of two servers tied, and all queries were refused. The sound machine stopped, and the frontend restarted. Then 345 of 563 answers were exact and wrong, and `status --check` passed.

**Cause.** One machine's servers may settle a dispute that is only among them. A frontend told that from the parties that it knew, and one that takes a dispute over knows only those that it can reach.

**Fix.** The store still has the absent machine's accusation, with the same input in its id. Frontends are now told which disputes are between machines. All 610 queries of the same run are refused.

**Test.** `test_a_machine_does_not_clear_itself_at_a_new_frontend_while_its_rival_is_away`.

**Cost.** If the machine that stays is the sound one, it answers nothing until another joins or you run `unfence`. That was already so without a restart.

## A machine that left during a vote

That test failed once in twenty runs, and the cause was a second bug. A server whose machine is not known counts as a machine of its own. So when a machine of two servers left during a vote, the outputs that it had given became two votes against one. If it was the wrong machine, it was cleared and the sound one was outvoted.

A vote now drops the outputs of servers that have left. `the_servers_of_a_machine_that_leaves_during_a_vote_are_no_majority` has the machine leave at each of 15 moments, and failed at the third.
