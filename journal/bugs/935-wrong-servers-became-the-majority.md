# 935. Wrong servers became the majority when sound ones left

**How it showed.** In the core's harness, two servers of five said that they had been outvoted, and the other three left. All of the next 200 answers were wrong.
With one sound server left, two that were each wrong on their own rare inputs passed their trials, and then gave 62 wrong answers in 1,000. Three of six came back when one sound server left for a few seconds.

**The cause.** A server's own word [gave way to a majority](906-lost-verdicts-drained-a-fleet.md) of those that were in the fleet now, so losing sound servers made one. Unlike a vote, it did not even need them to agree.

**The fix.** That rule is gone. A server's own word holds until it is acquitted or restarted.
No narrower rule would do. A frontend that starts beside one sound server and two outvoted ones hears the same whether those are new processors or wrong on a rare input, and knows nothing of servers that have gone.

The cost is that 906 is open again, and can now leave no server at all. It takes sound servers that differ with no `--tolerance`, and the loss of each frontend that outvoted one. A member that lies can cause it too. Restarting those servers ends it, and so now does [an appeal](906-lost-verdicts-drained-a-fleet.md).

**The test.** In `crates/core/tests/frontend/confessions.rs`, `nor_do_two_that_are_all_that_is_left` and the two after it failed before. The first replaces `two_that_nobody_can_acquit_serve_while_they_are_all_that_is_left_and_no_longer`, which asked for the bug.
The two tests of 906's fix are now expected to fail. It was not tried on real processes.

The changed tests were checked independently, and all three changes are right.
The replaced one asked for answers from two outvoted servers that were alone, and a frontend hears the same from two wrong ones. The new one allows no wrong answer, asks for 200 refusals, and drops both of the old one's times to settle.
The part that it leaves out, with newcomers that cannot be reached, only asked for the bug again.
The two that became known issues kept their seeds, sizes and limits. Seven wrong servers of nine would have given the frontend the same events as the first, so it could not pass safely.
That held only while nobody had the input, since their servers no longer differed on anything. [Now that a server keeps it](906-lost-verdicts-drained-a-fleet.md), the first passes as it was, as `most_of_a_fleet_serves_again_once_the_rest_agree_with_it`.
