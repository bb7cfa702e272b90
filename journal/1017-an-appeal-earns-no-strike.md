# 1017. An appeal earns no strike

**How it showed.** In the core's harness, an outvoted server's input harmed every server but that one. Frontends heard [its appeal](906-lost-verdicts-drained-a-fleet.md) in turn, each with the suspects that the others had shared, and together they lost more than the three servers at which an accuser stops.

**The cause.** A frontend that loses a server to an appeal rests for five minutes, but tells no other frontend.

**The fix.** None was tried. It takes an input that three servers have run and that has since turned harmful to all but the outvoted one, or a member that lies, which could send that job itself. Restarting the outvoted server ends it.

**The test.** `known_issue_evidence_that_turns_harmful_ends_few_servers_however_many_frontends_try_it` in `crates/core/tests/frontend/confessions.rs` is expected to fail.
