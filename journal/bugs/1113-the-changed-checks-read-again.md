# 1113. The changed checks, read again

An independent review read all 47 checks that were changed or removed between `f63139a` and `6af4f54`. Twenty had become stricter, and 22 were as strict or had been wrong. Five were weaker.

| Check | How it was weaker | Now |
|---|---|---|
| The two tests of a slow canary | Its load had 300 s, where it had had 60 ([894](894-a-load-stayed-at-the-lowest-priority.md)). | It has 60 again. |
| `test_a_fault_outside_the_seal_is_found_by_running_a_query_again` | Any of five tries would do. | It tries again only if the code's checksum found the fault first. |
| `two_that_are_wrong_alike_are_out_again_once_the_rest_have_been_replaced` | It no longer counted the moment before their trial, in which one answer of 200 is wrong. | That moment has a test that is expected to fail, and the README names it. |
| `comparisons_take_a_quarter_of_a_core` | The share that it holds is lower. | That was the mend of 842, which records the cost, so it stays. |

Another reader did the same from there to `796acc5`, and found five weaker.

| Check | How it was weaker | Now |
|---|---|---|
| Two tests of wrong labels under `--tolerance` | They looked for a warning, on a model so cheap that every answer is compared anyway. | Both check the answers, and a new one has a slow model. |
| The audit's reuse of a lost name | It would have worked round a refusal after a restore too. | It does so only after a wipe, where `deploy` is now meant to refuse. |
| `test_an_audit_log_follows_a_pipe_that_is_made_anew` | Its first pipe was never read. | It has both cases. |
| `test_streams_that_are_backed_up_hold_up_no_other_call_on_their_connection` | It is expected to fail. | Its mend was undone, so that stays. |

The audit's `undeploy` after a wipe then made it fail once, on `796acc5`: 442 requests were truly told that the model was not there. The independent checker who ran it found that, and proposed the mend. Those two reasons are now allowed from that `undeploy` until the next `deploy` returns, as in the audit's other scene with one.
