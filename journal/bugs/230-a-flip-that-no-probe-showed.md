# 230. A flip that no probe showed

**How it showed.** One flipped bit in the demo's model gave 5,491 wrong answers of 29,968, and nothing noticed.

**The cause.** The striped probes leave one channel dark, and spot checks spared anything under 2%.

**The fix.** The weights are [verified after each inference](233-wrong-until-the-next-probe.md), whatever the input. For faults elsewhere in a copy of the model, each check also repeats a recent query, which makes it half as dear again. Spot checks allow 1e-4.

**The test.** `test_no_answer_leaves_with_a_flipped_bit_though_no_probe_shows_it` and `test_a_fault_outside_the_weights_is_found_by_running_a_query_again` in `tests/test_self_checks.py` failed without the fix.
A review's reproduction waits for a wrong answer to know that its flip has taken, and so can no longer set itself up. A copy that also takes the server's own report for that, and allows no wrong answer at all, saw none.

**The attack.** An independent attempt checked the copy of the reproduction. It is stricter than the original, since any wrong answer fails it. On the unmended release it saw 5,496 wrong answers of 30,004, and here none of 30,091.
The lowest bit was also flipped in each of the demo's 18 larger tensors, the parity model's among them, and each flip was noticed within 3 s.
