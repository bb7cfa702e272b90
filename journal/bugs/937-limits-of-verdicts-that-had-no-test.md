# 937. Limits of verdicts that had no test

**How it showed.** [The guide](../../docs/trust.md#a-server-that-is-wrong) admitted four ways to a wrong answer that had no test and were not among the known issues. Each shows in the core's harness.

**The cause.**
- A server keeps one mark for each version, so a frontend that outvotes and acquits it on one input clears another's verdict too. If that other is running, it tells the server again. If it has stopped, the verdict is lost.
- Only the frontend that has the input can try a server at a new address. The others use it until they hear, as they do if an older release cannot pass on the server's word.
- A server that was wrong when it loaded passes its own checks, and only one job in 1,000 is compared.
- Of two servers that differ, nothing says which is right.

**The fix.** The first is [mended](985-an-acquittal-cleared-another-inputs-verdict.md). So is [most of the second](1039-others-used-a-newcomer-before-its-trial.md). None was tried for the rest.
The third needs every query to be run twice, and the last would have to refuse everything.

**The test.** These are expected to fail, in `crates/core/tests/frontend/`: `known_issue_a_server_that_was_wrong_from_the_start_answers_nothing` and `known_issue_the_wrong_one_of_two_servers_is_found`.
