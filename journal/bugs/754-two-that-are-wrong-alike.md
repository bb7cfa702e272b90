# 754. Two servers that were wrong alike bore each other out

**How it showed.** In the core's harness, in two ways. One more server that was wrong on the same rare input overturned a verdict, though five were right.
And two that had been outvoted came back while all the others were replaced, and went on answering afterwards.

**The cause.** One agreeing server was enough, so that [a false verdict did not last](540-an-outvoted-server-is-shunned.md) and [verdicts left a server](701-verdicts-left-no-server.md). The input was then thrown away.

**The fix.** Each server that the frontend is linked to runs the input once, and has a vote for as long as it is in the fleet. Only a majority of them all overturns the verdict.
The vote stays open after that, so a later majority restores it. If frontends' verdicts leave no server between them, the side with the first address wins at all of them.
A first attempt let every such verdict give way at once. The two sides then changed places twice a second, and 18% of queries were refused.

It costs one job for each verdict and link. A sound server that two wrong ones outvote stays out if only one other is right.
The input is sent to three servers at a time unless it has just been answered, and rests for five minutes if three are lost with it.

**What is left.** While the two are all that is left, they answer. That run is the very one in `new_processors_that_the_old_ones_outvoted_serve_once_those_have_gone`, where they are sound and must answer, so no rule passes both.

**The test.** In `crates/core/tests/frontend/verdicts.rs`, `one_more_server_that_is_wrong_on_the_same_input_overturns_no_verdict` was expected to fail, and now passes.
So does `two_that_are_wrong_alike_are_out_again_once_the_rest_have_been_replaced`, which now lets the newcomers answer the one job that is their vote. The time before that has a test that is expected to fail.

**The attack.** On real processes, two servers that were wrong alike joined three sound ones, one after the other. Both were outvoted, and all of the next 84 requests were right, though the two were then in their pause.
