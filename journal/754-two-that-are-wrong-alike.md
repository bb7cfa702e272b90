# 754. Two servers that are wrong alike can bear each other out

**How it showed.** In the core's harness, in two ways. One more server that was wrong on the same rare input overturned a verdict, though five were right.
And two that had been outvoted came back while all the others were replaced, and went on answering afterwards.

**The cause.** One agreeing server is enough, so that [a false verdict does not last](540-an-outvoted-server-is-shunned.md) and [verdicts leave a server](701-verdicts-left-no-server.md).

**The fix.** **None,** and none was built. The first needs a vote of more servers than three. The second looks just like a fleet that has moved to other processors.

**The test.** `known_issue_one_more_server_that_is_wrong_on_the_same_input_overturns_no_verdict` and `known_issue_two_that_are_wrong_alike_stay_out_while_the_rest_are_replaced` in `crates/core/tests/frontend/verdicts.rs` are expected to fail.
