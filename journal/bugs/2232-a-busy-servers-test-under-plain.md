# 2232. A busy server's test runs under `plain` again

**Found by** a review of the tests at `5ad347da`. `c216d3c1` had moved `test_nor_does_one_leave_a_busy_server` to the policy `resend`, and a failure did not say whether an answer had been wrong.

**Cause.** By our reading, the test stopped its clients by killing a server under them. `plain` rightly refuses a query whose server dies. A query that meets damage is sent elsewhere under every policy but `parm`.

**Fix.** The clients are told to stop, and the policy is `plain`. A wrong answer, a refusal and a missing response each have their own message, in that order.

**Cost.** None, since only the test changed.
