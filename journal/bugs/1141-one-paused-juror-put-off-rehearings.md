# 1141. One paused juror put off rehearings for five minutes

**How it showed.** Two servers that were wrong alike acquitted a third, were paused for 10 s, and were then replaced by four sound ones. The third gave wrong `exact` answers for another five minutes: 295 of 1,821.
An independent check of [1030](1030-an-acquittal-outlasted-its-majority.md) found it.

**The cause.** A frontend rested for five or six minutes after any server was lost with a rehearing's job, in case the input had turned harmful. A link that was cut because its server was paused counted as such a loss.

**The fix.** After a server falls silent in an appeal or rehearing, the frontend waits for a second, in which it hears the other frontends' [strikes](1140-one-paused-juror-quarantined-an-input.md).
It rests after the third in five minutes, or at once if the input is then in quarantine. Answers do not reset that count, or an input that froze only some servers would be tried for ever.

The cost is that an input which freezes a server's whole process can do so to three in five minutes at one frontend, where it was one. An input that ends a server, or is interrupted for its time, still has one.

**What is left.** A juror that is killed while it has the job, or a third that is paused, still puts off that frontend's rehearings. Those look just like a harmful input, which no client is sending and which a restart of its victim would bring on again.

**The test.** In `crates/core/tests/frontend/silent_jurors.rs`, `a_paused_juror_or_two_put_off_no_rehearing_for_long` failed before, and `an_input_that_freezes_servers_has_three_in_five_minutes_though_others_answer_it` guards the cost.
`known_issue_nor_does_a_juror_that_is_killed_or_a_third_that_is_paused` is expected to fail.

**The attack.** An independent check paused and replaced two jurors, and none of 141 answers was wrong.
