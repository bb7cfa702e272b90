# 2412. A query was refused while a third server settled a tie

**Found by** `test_two_that_differ_with_no_third_raise_an_alert`, which allowed it. It came again in one of 12 runs.

**Cause.** The third server had turned the query away for want of room, and it went to the wrong one. That was then outvoted, and the only server left counted as tried. We found that by reading, and the same events gave the same refusal in the core's harness. A server that drains can do the same.

**Fix.** If a query's last server no longer serves its version, those that were only full are asked again.

**Tests.** `a_query_whose_last_server_is_contradicted_goes_back_to_one_that_had_no_room`. The first test now allows no refusal once the third server has answered.

**Cost.** None.
