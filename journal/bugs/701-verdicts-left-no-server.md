# 701. Verdicts left no server, for ever

**How it showed.** In the core's harness, on sound processors of two kinds with no `--tolerance`. Two frontends each outvoted one kind while the store was down, and refused everything once it was back.
So did one frontend whose old processors had outvoted the new ones, and were then retired.

**The cause.** Only a server in service could overturn [a verdict](540-an-outvoted-server-is-shunned.md), and there was none.

**The fix.** If none is in service, and both witnesses have left the fleet or been outvoted in turn, another shunned server may bear it out.
The cost is that two which are wrong alike come back if all the rest have gone, as they would at a new frontend. One alone never does. [A standing vote](754-two-that-are-wrong-alike.md) has since replaced this rule.

**The test.** The first two tests in `crates/core/tests/frontend/verdicts.rs` failed before. The next two hold that wrong servers stay out.

**The attack.** In the core's harness, two that are wrong alike came back while the rest were replaced, and stayed afterwards. That is the cost above, and [754](754-two-that-are-wrong-alike.md) has its test. It was not tried on real processes.
