# 2710. A share refuses the last of several models

**Found by** an independent test of tenants' shares. Release 0.4 has it too.

**How it showed.** On four idle lanes, a tenant with a share of a quarter sent `/classify?models=x,y,z`, one request at a time, with 10 s each. The last model was `overloaded` in 10 of 10, so a retry never helps. A lone batch of 16 rows was answered, and so was a tenant with no share.

**Cause.** `Shares::admit` spares a lone request the load of its own first rows. But each model comes to it as a request of one row, so the first two are the load that refuses the third.

**Fix.** None was tried.

**Test.** `test_a_tenants_lone_request_for_several_models_is_answered` is an expected failure.
