# 906. Verdicts whose frontends had gone drained a fleet

**How it showed.** In the core's harness, seven sound servers of nine said that they had been outvoted, and the other two took every query for good.
That is what a move to another processor leaves behind if frontends are replaced meanwhile, since each new server can lose a near tie while its kind is rare.

**The cause.** A majority overturns a verdict, but only at [the frontend that has the input](703-what-verdicts-still-get-wrong.md). Nothing else could acquit a server.

**A first fix, which was undone.** A server's own word did not hold while most of the frontend's servers for that version, and two at least, said the same.
In the harness that let back [two that were really wrong](935-wrong-servers-became-the-majority.md), and a wrong answer is worse than an outage.

**The fix.** The server keeps each input that it was outvoted on, in memory. If no running frontend accuses it, any frontend asks for one, and runs it there and then on its other servers, one at a time.
It acquits the server on that input if most of those in service give the same output, and two at least. Whoever sent that input would have had that output anyway.
Outvoted servers have no say, so the loss of sound ones makes no majority of them. That is why the frontend does not adopt [the standing vote](754-two-that-are-wrong-alike.md), in which they have.
So a mended server comes back, and so do new processors once the old ones are the fewer in service. Two new or restarted servers bring back a fleet that had none left.
`tailcut status`, the server's log and `tailcut_server_withdrawn` now count it as out after its pause too, and the first two say what to do. An `unavailable` refusal points to `status`.

The costs: wire version 4 has two more messages, and two others have changed, so builds since `8b21706` may close the link on them. Release 0.2 and `8b21706` are sent none of them.
While such a server is out, each frontend that is linked to it sends about half of its servers one more job a second. A server holds up to 32 MiB of tenants' inputs, and [any member can ask for them](../../SECURITY.md).
An input of over 4 MB does not fit in a server's message, so with such inputs this bug is as it was.

**What is left.** New processors stay out while most servers in service are old ones, however many of them wait. Take two fleets in which seven servers of nine have been replaced, and the seven agree on an input on which the two differ.
In one they round differently, and in the other they are wrong alike. Every message is the same in both, so a rule that lets back the first gives wrong answers in the second, only because sound servers were replaced.
The same holds for a fleet in which all have been outvoted. Only the operator can say which it is, with `--tolerance`. That is a server's flag, so it takes a restart of those servers, though of no frontend.
Another server's tolerance cannot stand in for it, since the outvoted one would still promise 1e-4.
A mended server also waits while fewer than two others are in service. It could show itself right without them if it kept the majority's output too. That was not tried, and it has a test that is expected to fail.

**The test.** In `crates/core/tests/frontend/confessions.rs`, `a_mended_server_serves_again_though_its_accuser_has_gone` was expected to fail, and now passes. So do new ones for a whole move to new processors and for a fleet with none left.
The servers in that file now keep an input on which they are wrong, so the tests of 905 and 935 hold against appeals too. The two tests of what is left are expected to fail.
Their servers now go on differing on the inputs that they keep, as sound processors would, and so do those of `half_of_a_fleet_is_no_majority`. Otherwise they would only be mended ones.
Seven tests there fail if no appeal is heard. Others fail if outvoted servers have a say, or if those out of reach do not count.
On real processes, a mended server came back after its accuser had stopped, in a test in `tests/test_verdicts.py` that failed before.
Two that were wrong alike stayed out after their accuser and two of three sound servers had been killed: all 1,745 requests were right, and all 50 were refused once the third was killed.

**The attack.** It was made in the core's harness and by reading, not on real processes.
Sound servers that [paused or left the fleet](1015-absent-servers-let-a-wrong-one-back.md) let two that were wrong alike acquit a third. The first is mended, and the second [no longer lasts](1030-an-acquittal-outlasted-its-majority.md).
A [257th charge was lost](1016-a-charge-was-lost-for-want-of-room.md), which is mended, and [a harmful input earned no strike](1017-an-appeal-earns-no-strike.md), which is too. Inputs of over 4 MB now have a test that is expected to fail.
By reading only: an input that a server makes up ends no other charge, since the frontend names it itself. A member that lies can acquit a server outright, as it could before.
An appeal's outputs go to no client, and nothing was found that logs its input or writes it to a disk.

An independent review read the tests that changed, and found each change right.

- `a_mended_server_serves_again_though_its_accuser_has_gone` and `most_of_a_fleet_serves_again_once_the_rest_agree_with_it` have the bodies that they had as known issues. The case that the second was meant to show is still a known issue.
- `an_acquittal_on_one_input_leaves_a_lost_verdict_on_another` keeps its assertion, and adds that the other acquittal came. The harness now decides when the server is free, so the server's own unit test is needed beside it.
- `half_of_a_fleet_is_no_majority` and the known issue about a mix of processors keep their sizes, seeds and limits. Their servers must differ on the kept inputs, or they would be mended ones that should come back. The second now asks for more than it did, so that it still fails says nothing of its old case.
- `a_verdict_on_a_rare_input_outlives_its_frontend` is stricter, as the server now appeals on the very input. `an_acquittal_is_sent_again_until_its_server_has_heard_it` sends the same messages as before.
- The wire's two tests keep every message and assertion, and add the new messages, a round trip and a bound on size.
