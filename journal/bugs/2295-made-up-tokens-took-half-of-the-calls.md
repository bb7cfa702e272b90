# Made-up tokens took half of a proxy's calls

**Found by** a check of what SECURITY.md admitted at 5ad347da.

**Cause.** Calls whose token awaited a frontend's verdict drew on the tenants' 8,192, down to half.

**Fix.** They have 4,096 of their own. A smaller part of the common pool would have refused the first burst of an honest caller.

**Test.** `made_up_tokens_take_no_call_from_a_tenant` was an expected failure, and is now stricter.

**Cost.** Up to 4,096 more calls may be open. Their memory still counts towards the strangers' share.
