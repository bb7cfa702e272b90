# 1115. An old file got off its probation

**How it showed.** An independent check found it while attacking [1094](1094-an-honest-engine-was-put-out-for-its-labels.md) and [1112](1112-a-client-chose-the-labels-that-flip.md). A slow model's backend came back with a file that mislabelled eight or nine images in ten, and its server had `--tolerance`. Thousands of wrong answers left as `exact`.

**The cause.** A second's worth of right answers ended a probation, however many mislabels lay between or before them. Afterwards it took eleven audits to start another, and those are seconds apart.

**The fix.** The count of mislabels may now reach 2,000, and no probation ends until right answers have brought it back to nothing. Three start a probation, and an audit that meets one goes on until that is decided.
The cost is that a client who sends an honest engine many images that it flips holds it to the CPU's speed for half as many answers again, and 1,000 at most.

**The test.** Both tests in `crates/server/src/reference.rs` failed without the fix.

**The attack.** An independent check still got dozens of wrong answers, since a slow model's count was low enough for 3 s of right ones to clear. The eleventh mislabel now raises it to 2,000 at once, and `test_nor_does_a_run_of_right_answers_let_a_slow_model_off` failed without that.
A thousand right answers still let a wrong file off until the next audit, as they must an honest engine whose flips a client has chosen. `known_issue_no_run_of_right_answers_lets_a_wrong_file_off` is expected to fail.
The check also measured a cost. An engine that flips three labels in ten hardly ever leaves probation, and a 7 ms model then had up to 2,779 of 3,200 queries refused, where 19 had been. At two in ten it had 14. The server now warns of that.
Another check found that every later flip raised the count to 2,000 again, so one burst held an honest engine for good. Only the eleventh does now, and `rare_flips_do_not_keep_it_going_after_a_burst` failed without that.
With only nine mislabels before them, about 200 right answers still let a wrong file off. That too has a test that is expected to fail. Nobody has attacked this last change.
