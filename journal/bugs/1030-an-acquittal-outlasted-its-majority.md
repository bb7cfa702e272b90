# 1030. An acquittal outlasted its majority

**How it showed.** In the core's harness, five sound servers of eight left the fleet, and two that were wrong alike on a rare input acquitted a third. It stayed in service after the five had come back and the two had left.
An independent attacker of [appeals](906-lost-verdicts-drained-a-fleet.md) found it, and [1015](1015-absent-servers-let-a-wrong-one-back.md) left it open.

**The cause.** The server let go of the input when it was acquitted, so no later majority could hear the case.

**The fix.** It keeps the input, and says with each offer that it is on parole. Each frontend that is linked to it gives it a rehearing when that frontend's servers change, and then after 1, 2, 4 and up to 64 s.
If most of them agree on another output, that is a new verdict, like any other.

A first version counted that majority among the servers in service, as an appeal does. But outvoted servers have a say in a verdict's own vote, so they could overturn what each frontend in turn had decided, and each round cost the server a pause.
So it takes a majority of all, with the outvoted ones and the server itself. That version also let a server that was lost in a rehearing put off all appeals for five minutes.
And on real processes an idle frontend slept through a rehearing that was due, so it now stays awake while a server is on parole.

The costs:
- A server holds up to 64 tenants' inputs until it stops, within the same 32 MiB.
- For each server on parole, each of its frontends sends about half of its servers one more job a minute. None hears more than one case a second, unless the last one changed something.
- A mended server can be outvoted again by servers that are wrong alike, while they are the majority. So can a sound processor of one kind, where another kind is most of any frontend's servers and there is no `--tolerance`.
- The word that it is on parole is an appeal with no input, so wire version 4 has no new message. Release 0.2 and `8b21706` are not sent it.

We ran three frontends in the harness with and without parole, on the same seeds, for 200 s each. Servers were replaced, paused, mended and restarted, and frontends were restarted. The fleet was left alone for the last 80 s.

| Fleet | Seeds | Queries in the last 10 s that went to a server once outvoted, and still different | Refusals in the whole run |
|---|---|---|---|
| 3 to 8 servers, and the wrong ones always the fewer | 200 | 0, and now 0 | 17,463, and now 17,473 |
| 3 to 8, and the wrong ones at times the majority | 200 | 1,174, and now 0 | 314,072, and now 326,625 |
| 20 to 39, likewise | 30 | 3,736, and now 605 | 3,983, and now 4,847 |
| 3 to 8 sound ones, of three kinds | 200 | 28,025, and now 27,335 | 311,610, and now 317,345 |

In the third row, sound servers spent 0.3% of their time out of service, and before it was under 0.1%. Nearly all of the rise was mended ones.
One seed of the second row now ended with a frontend that had no server, in the way that 906 describes: the wrong majority had outvoted sound servers, and their accusers had stopped.

**What is left.** The server answers until its rehearing, and each of its inputs waits for its turn. To hold it back until then would take every acquitted server out of service whenever any server came or went.

**The test.** `an_acquittal_by_servers_that_are_wrong_alike_ends_with_their_majority` in `crates/core/tests/frontend/confessions.rs` was expected to fail, and now passes.
`crates/core/tests/frontend/parole.rs` has the other cases and guards the costs. Its `known_issue_a_server_that_was_wrongly_acquitted_answers_nothing_once_the_majority_is_sound` is expected to fail.
On real processes, `test_a_mended_server_serves_again_though_its_accuser_has_gone` in `tests/test_verdicts.py` now goes on to have that server outvoted again with no query, which failed before.

**The attack.** On an independent check's real processes, a wrongly acquitted server was outvoted again as soon as sound servers were the majority. But a paused juror put that off ([1141](1141-one-paused-juror-put-off-rehearings.md)).
