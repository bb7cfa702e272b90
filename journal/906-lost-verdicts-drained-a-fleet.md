# 906. Verdicts whose frontends had gone drained a fleet

**How it showed.** In the core's harness, seven sound servers of nine said that they had been outvoted, and the other two took every query for good.
That is what a move to another processor leaves behind if frontends are replaced meanwhile, since each new server can lose a near tie while its kind is rare.

**The cause.** A majority overturns a verdict, but only at [the frontend that has the input](703-what-verdicts-still-get-wrong.md). Nothing else could acquit a server.

**The fix.** A server's own word does not hold while most of the frontend's servers for that version, and two at least, say the same. They then serve once they have passed their 100 trials. A server that is down or loading counts against them.
The cost is that servers which really are wrong on rare inputs answer while they are the majority, [as under any verdict](754-two-that-are-wrong-alike.md), though they may not be wrong alike.

**What is left.** Up to half of a fleet can still stay out for that version until it is restarted. An alert and `tailcut status` name each such server.
To let one back after a time would bring back its wrong answers. It could check itself if it were given the input and the majority's output, which would mend a passing fault but not a near tie. That was not tried.

**The test.** In `crates/core/tests/frontend/confessions.rs`, `new_processors_serve_once_they_are_the_majority_though_nobody_can_acquit_them` and the test of mixed processors failed before.
`known_issue_a_mended_server_serves_again_though_its_accuser_has_gone` is expected to fail. On real processes, two such servers came back when two of the three others had stopped.
