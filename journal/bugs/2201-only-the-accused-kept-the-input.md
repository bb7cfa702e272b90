# 2201. A sound server needed `unfence` once its accuser had stopped

**Found by** an independent test of [2002](2002-evidence-died-with-its-frontend.md)'s fix. A frontend stopped during a tie, and both servers stayed disputed though a third came. So did a mended server of release 0.4.

**Cause.** Only an outvoted server of this release kept the input, since that came with the order to reload.

**Fix.** Wire version 6 has a message that only asks a server to keep an input. It goes to the accused and up to nine others as a dispute begins, and to another if one of them is lost. A frontend that takes over asks all of its servers. The input now also outlasts a restart of the accused.

**Another bug on the way.** A server that was disputed over two inputs was ordered to reload once for each. If the first reload had ended, the second counted as a new fault and kept it out for a minute. `test_two_that_differ_answer_only_where_they_agree_until_a_third_comes` failed once for that. One reload now serves all of a server's rechecks.

**Tests.** `test_another_frontend_settles_the_tie_of_one_that_dies` and `test_a_mended_server_of_the_previous_release_needs_no_accuser`. `test_a_recheck_follows_its_machine_to_another_address` now expects a fence where it expected advice to run `unfence`.

**Cost.** About ten copies of each disputed input in servers' memory, and 16 inputs at most on a server. Nothing while servers agree.

**What cannot be mended.** If every server is of 0.4, or all that kept the input restart with the frontend, it is gone. The store must hold no client's photo, and no other input shows that a server is right on that one. So upgrade servers before frontends.
