# 985. An acquittal cleared another input's verdict

**How it showed.** In the core's harness, a server was outvoted on a rare input by a frontend that then stopped. Another frontend outvoted and acquitted it on another input, and it then [gave wrong answers](937-limits-of-verdicts-that-had-no-test.md).

**The cause.** A server kept one mark for each version, and an acquittal did not say which input it was for.

**The fix.** Both messages name the input, and a server stays out until it has been acquitted on each. One whose accuser has gone is [tried again by another frontend](906-lost-verdicts-drained-a-fleet.md).
The cost is that a majority which overturns one frontend's verdict no longer clears those of frontends that have gone. Each of those needs two servers in service.
A server noted only 256 inputs for a version, [and lost any further one](1016-a-charge-was-lost-for-want-of-room.md).

**The test.** `an_acquittal_on_one_input_leaves_a_lost_verdict_on_another` in `crates/core/tests/frontend/confessions.rs` was expected to fail, and now passes, with a harness whose servers keep their inputs.
`it_appeals_on_each_input_in_turn_until_it_is_acquitted_on_that_one` in `crates/core/src/server/tests.rs` holds the real server to that.

**The attack.** In a unit test, a server that had no room for a charge was free once it was acquitted on the others. That is mended. The rest of the attack is in [906](906-lost-verdicts-drained-a-fleet.md).
