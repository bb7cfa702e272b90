# 1140. One paused juror put a good input in quarantine

**How it showed.** A fleet had eight frontends and a mended server [on parole](1030-an-acquittal-outlasted-its-majority.md). One sound server was paused for 5 s while another joined, and frontends then refused the mended server's input as `quarantined`.
An independent check of the latest fixes found it. It was new with 1030 and [1017](1017-an-appeal-earns-no-strike.md).

**The cause.** A change in the fleet has every frontend rehear at once, and they ask the same juror first. Each cut its link to the paused one and gave a strike, and they added those up as if each were for another server.

**The fix.** A strike for a server that fell silent in an appeal or rehearing names that server, and counts once among all frontends. Three different servers still make a quarantine.
The name is a new, optional field, `silent`, of what frontends share through the store. An older frontend ignores it, and still adds up all such strikes.

**What is left.** A juror that is killed while it has the jobs of three frontends is still three strikes, and so a quarantine of 10 s.
It may have been restarted in between and ended by each in turn, which is what 1017 has to stop.

**The test.** In `crates/core/tests/frontend/silent_jurors.rs`, `one_paused_juror_is_one_strike_however_many_frontends_asked_it` and `it_takes_three_silent_jurors_to_put_an_input_in_quarantine` failed before.
`known_issue_so_is_one_that_is_killed_while_it_has_all_their_jobs` is expected to fail.

**The attack.** An independent check paused one or two jurors beside eight frontends, and no good input was quarantined.
