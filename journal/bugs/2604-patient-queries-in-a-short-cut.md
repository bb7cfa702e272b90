# 2604. Patient queries were refused in a short cut

**Found by** an independent test at 11ee8e25. While all servers' packets were dropped for 5 s, 13 to 15 of 25 patient queries were refused. In a pause, a `deploy` of another model had all 25 refused.

**Cause.** New queries waited only if we had closed the last link ourselves. In a cut the kernel gives up first.

**Fix.** That starts the same 8 s. Failed attempts to connect do not prolong them.

**Test.** `so_does_one_that_comes_once_the_kernel_has_given_up_on_them_but_not_for_ever` in `waiting.rs`.

**Cost.** A frontend that is cut off for good holds such queries for up to 8 s before it refuses them.

**Left.** Any order refuses the queries that wait, so that none is answered by a version that it withdraws. The core is not told which model an order is about. That has an expected failure. Nor does a frontend that starts during a pause wait, since it has never seen its servers.
