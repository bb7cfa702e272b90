# Two rules for pipelines

**Found by** the checks of [564](564-a-pipeline-keeps-its-order.md), which only argued. The code of each try is in the commit "Try ways to refuse in time, behind temporary switches".

We sent 50 pipelines to an idle fleet whose model takes 100 ms: a request with 1 s, and behind it one with 60 ms.

| | The first | The second |
|---|---|---|
| As it is | 50 answered | 50 refused late |
| End a request when one behind it is due | 50 refused | 50 refused in time |
| Close the connection after the first | Not counted | 50 with no response |

**Both were undone.** One gives up a valid request's answer for each punctual refusal, and the other drops requests. Responses must keep their order, so there is no third way. We keep the promise that protects the answer.

**Test.** `test_a_pipelined_request_is_refused_in_time_behind_a_patient_one` is still expected to fail.
