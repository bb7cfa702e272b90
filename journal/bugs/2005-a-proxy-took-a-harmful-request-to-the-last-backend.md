# 2005. A proxy took a harmful request to the last backend

**Found by** the check of the promises in [1910](../1910-the-promises-checked-before-release.md): 64 harmful rows crashed 7 of 8 backends when sent directly, and all 8 through a proxy.

**Cause.** A frontend keeps one backend in eight from each request. It then refused the request as `unavailable`, and the proxy took that to another frontend, which kept back another backend or none.

**Fix.** A proxy does not retry `unavailable` once it has a receipt, since the request has then reached servers. A batch with several reasons is no longer refused as `overloaded`, which is retried. Fleets of five to seven keep one backend back too.

We also considered choosing the spared backend by the request's content. That must hold when it is the only one left, and then one sound batch in eight is refused.

**Tests.** `test_nor_do_they_through_a_proxy`, and `nor_do_they_in_a_small_fleet` in the core.

**Cost.** A request whose frontend loses every server under it is refused, where another frontend might have answered.

**Left.** Several different requests can still crash every backend, and so can copies of one input that reach many frontends within the half second that the store needs.
