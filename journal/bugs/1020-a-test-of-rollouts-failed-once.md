# 1020. A test of rollouts failed once

**How it showed.** Our own full run of the tests on `bd64b38` found it. `test_both_versions_are_protected_during_a_rollout` had two of a batch's four rows refused as `deadline`. The policy was `parm`, and one of five servers was frozen. No answer was wrong.
The test then passed some 500 times. Later we sent new batches to such a fleet, each until a row was rebuilt, and 7 of 702 were refused like that.

**The cause.** An input may reach three servers that have not answered it. `parm` goes on sending to a frozen server, so that one could get a batch's parity three times running, and passed for three. The batch then had no parity when a row of it went there.
More rarely, one row took another's place in the table of answers, and so earned a strike for its overdue parity though it had been answered.

**The fix.** The parity jobs that one server has yet to answer count once, and earn one strike. Each that it is lost with still counts. A job whose input has been answered since it left earns no strike for being overdue, whatever the table remembers.
None of 724 batches was refused then. The cost is that an input which hangs only the parity model may hold more than one lane of each of its three servers.

**The test.** `one_frozen_server_does_not_cost_an_input_that_is_repeated_its_seat` in `crates/core/tests/frontend/strikes.rs` failed without either half of the fix. The test after it shows that a harmful input is still stopped. The first test is unchanged.

**The attack.** With one of five servers frozen, none of an independent check's batches of new images was refused. With images that recur, `parm` still refused many ([1142](1142-a-struck-row-put-groups-out-of-step.md)).
