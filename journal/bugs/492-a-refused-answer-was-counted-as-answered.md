# 492. An answer that was refused as it left was counted as answered

**How it showed.** Of five messages in a stream, four waited behind the first and were refused by the last look at the clock. `tailcut_queries_total` said that five were answered exactly.

**The cause.** A request was counted when its response was made, and the last look comes later.

**The fix.** An answer is counted once the last look has been made, and as a miss if that refuses it. It costs a few small allocations for each request, which were not measured. A frontend still counts an answer that a proxy's last look refuses, which the proxy now counts ([584](584-a-proxy-did-not-count-its-refusals.md)), and a rollout's trial did not hear of a refusal by the last look until [journal 522](522-a-canarys-miss-gets-a-retrial.md).

**The test.** `test_an_answer_that_is_refused_as_it_leaves_is_not_counted_as_answered` in `tests/test_late_answers.py`, seen to fail.
