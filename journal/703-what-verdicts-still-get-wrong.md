# 703. What verdicts still get wrong

**How it showed.** In the core's harness, a wrong server answers again from a new address, and at a frontend that the store tells nothing: because it is down, or because every frontend that knew has restarted.
And a sound server of a rarer processor stays out after the few inputs that it differs on have stopped coming.

**The cause.** A verdict goes by the address, and lives in the frontends' memory with its input. One input that two others contradict is all that it takes.

**The fix.** **None,** and none was built. To outlive the frontends, the input would have to be kept in the store, which no tenant's input is. A name changes with a restart as often as an address does.
A sound server that differs on one input looks just like one that is wrong on it, and we would sooner lose a server than give a wrong answer. A `--tolerance` says which it is.

**The test.** The three `known_issue_` tests in `crates/core/tests/frontend/verdicts.rs` are expected to fail.
