# 702. An answer was rebuilt from an outvoted server's output

**How it showed.** In the core's harness, a wrong output was filed in a group with 2 s to run. Its server was outvoted, another member was lost, and that member got a wrong reconstruction.

**The cause.** [A verdict](540-an-outvoted-server-is-shunned.md) threw away only the outputs that were still to come.

**The fix.** Nothing is rebuilt in a group of that version that already has an output. The cost is that those queries have only re-sends to cover them, once for each verdict.

**The test.** `no_answer_is_rebuilt_from_an_output_that_came_before_the_verdict` in `crates/core/tests/frontend/verdicts.rs` failed before.

**The attack.** In the core's harness, one server was wrong while jobs took random times and links were lost. In 1,200 runs, of three policies and three to six servers, no other was outvoted and no answer after the verdict was wrong.
24 of them are now a test in the same file. It was not tried on real processes.
