# 423. An outvoted server came back still wrong

**How it showed.** A server that was still wrong after its pause was checked no sooner than any other, which is once in 1,000 of its answers.

**The cause.** It returns when it passes its own checks, and those had passed while it was wrong.

**The fix.** The frontend that outvoted it checks its first 100 outputs after it returns, which costs 100 jobs. That left wrong answers until the first check, and [has been replaced](540-an-outvoted-server-is-shunned.md), with its test.

**The test.** `an_outvoted_server_that_comes_back_still_wrong_is_outvoted_on_its_first_answer` in `crates/core/tests/frontend/spot_checks.rs` failed without the fix. It was not tried on real processes.
