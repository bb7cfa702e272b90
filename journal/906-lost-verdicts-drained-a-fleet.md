# 906. Verdicts whose frontends had gone drained a fleet

**How it showed.** In the core's harness, seven sound servers of nine said that they had been outvoted, and the other two took every query for good.
That is what a move to another processor leaves behind if frontends are replaced meanwhile, since each new server can lose a near tie while its kind is rare.

**The cause.** A majority overturns a verdict, but only at [the frontend that has the input](703-what-verdicts-still-get-wrong.md). Nothing else could acquit a server.

**The fix, which was undone.** A server's own word did not hold while most of the frontend's servers for that version, and two at least, said the same. They then served once they had passed their 100 trials.

**What is left.** Any part of a fleet can stay out for that version until it is restarted. An alert and `tailcut status` name each such server.
To let one back after a time would bring back its wrong answers. It could check itself if it were given the input and the majority's output, which would mend a passing fault but not a near tie. That was not tried.

**The test.** The three in `crates/core/tests/frontend/confessions.rs` about a mended server, new processors and mixed processors are expected to fail. With the fix, on real processes, two such servers came back when two of the three others had stopped.

**The attack.** In the harness, so did [two that were really wrong](935-wrong-servers-became-the-majority.md). A wrong answer is worse than an outage, so the fix was undone.
