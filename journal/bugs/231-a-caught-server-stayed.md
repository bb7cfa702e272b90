# 231. A server that had been caught stayed in service

**How it showed.** Spot checks caught one backend of three again and again, and it gave 6,066 wrong answers of 18,092.

**The cause.** Two servers that differed both reloaded. Nobody found out which was wrong.

**The fix.** A third server is asked, and the one that the other two outvote leaves for a minute, and for longer each time. That takes two others that agree, so disputes cannot empty a fleet, and one input counts once.
A fleet whose processors differ beyond 1e-4, or 2% in int8, now needs `--tolerance`. A backend is usually caught sooner, by [its own server](229-other-weights-passed-every-probe.md).

**The test.** `test_a_server_that_two_others_outvote_leaves_service_and_they_stay` in `tests/test_self_checks.py` failed without the fix. It replaces a test which asserted that the wrong server serves on.
`test_a_server_that_sometimes_gives_another_label_is_withdrawn` brings back the check of a model that gives only labels, and failed too. The core's bound on spot checks' jobs now leaves out the third opinions.
A review's reproduction had no wrong answer of 17,813.

**The attack.** An independent attempt found that [an outvoted server came back still wrong](423-an-outvoted-server-came-back-still-wrong.md). The replaced test had lost two assertions, that every request is answered and that the dispute is counted, and has them back.
The core's bound on jobs is as tight as before, but for one third opinion for each dispute.
