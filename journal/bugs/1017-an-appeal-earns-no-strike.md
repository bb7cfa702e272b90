# 1017. An appeal earned no strike

**How it showed.** In the core's harness, an outvoted server's input harmed every server but that one. Frontends heard [its appeal](906-lost-verdicts-drained-a-fleet.md) in turn, each with the suspects that the others had shared, and together they lost more than the three servers at which an accuser stops. An independent attacker of that fix found it.
It takes an input that three servers have run and that has since turned harmful to all but the outvoted one, or a member that lies, which could send that job itself.

**The cause.** A frontend that lost a server to an appeal rested for five minutes, but told no other frontend.

**The fix.** The loss is a strike like any other, and frontends add those up. None hears an appeal on an input in quarantine, and an answer from any server but the outvoted one clears the strikes.
A frontend that has lost a server, or met a quarantine, waits for up to a minute more, at random, so that the first to try again can warn the rest.
The outvoted server chose the input, so its own loss earns no strike.

The cost is that further minute for a mended server. A good input is also struck if a server fails for another reason while it runs it.

**What is left.** Frontends that try the input before the store has told them each lose a server, as with [any copies at several frontends at once](544-copies-at-several-frontends.md).

**The test.** In `crates/core/tests/frontend/confessions.rs`, `evidence_that_turns_harmful_ends_few_servers_however_many_frontends_try_it` was expected to fail, and now passes.
In `nor_does_each_frontend_go_on_ending_one_every_five_minutes`, twenty frontends begin at once. After the first round they end 7 servers in half an hour, where they ended 100.
`evidence_that_was_in_quarantine_is_heard_later_and_its_strikes_are_cleared` guards the cost. It was not tried on real processes.

**The attack.** An independent check paused one server while eight frontends heard a case, and their strikes added up to a quarantine ([1140](1140-one-paused-juror-quarantined-an-input.md)). An input that really turns harmful was not tried on real processes.
