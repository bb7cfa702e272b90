# 1113. The changed checks, read again

Somebody who wrote none of them read all 47 checks that were changed or removed between `f63139a` and `6af4f54`. Twenty had become stricter, and 22 were as strict or had been wrong. Five were weaker.

| Check | How it was weaker | Now |
|---|---|---|
| The two tests of a slow canary | Its load had 300 s, where it had had 60 ([894](894-a-load-stayed-at-the-lowest-priority.md)). | It has 60 again. |
| `test_a_fault_outside_the_seal_is_found_by_running_a_query_again` | Any of five tries would do. | It tries again only if the code's checksum found the fault first. |
| `two_that_are_wrong_alike_are_out_again_once_the_rest_have_been_replaced` | It no longer counted the moment before their trial, in which one answer of 200 is wrong. | That moment has a test that is expected to fail, and the README names it. |
| `comparisons_take_a_quarter_of_a_core` | The share that it holds is lower. | That was the mend of 842, which records the cost, so it stays. |
