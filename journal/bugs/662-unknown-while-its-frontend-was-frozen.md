# 662. A proxy called a model unknown while its frontend was frozen

**How it showed.** One frontend had not heard of a model, and the other was frozen. The proxy passed on `unknown_model`, which no client retries (443).

**The cause.** It asked only frontends that were well, and believed the last of them.

**The fix.** Frontends already tell a proxy their models. It now remembers each one's for as long as that address is listed, and says `unavailable` while any of them has the model. A model that a frontend is seen to drop was undeployed, and is forgotten for all. A name that no frontend ever had is still `unknown_model` at once.

The same holds for versions, which frontends now tell after their models' deadlines, where older proxies do not look. The cost is that whoever plays a proxy hears versions' names too.
And a version that has left service is `unavailable` while a dead frontend that had it is listed, if no other was seen to drop it.

It does not cover a frontend of an earlier release, or one that has been out of reach since before it had the model or the proxy started. A proxy is told nothing of those.

**The test.** `test_a_model_is_not_called_unknown_while_the_frontend_that_has_it_is_frozen` was an expected failure, and now also kills the frontend and asks over gRPC. So was `test_a_version_is_not_called_unknown_while_the_frontend_that_has_it_is_dead`. `deadlines.rs` tests the forgetting.

**The attack.** With a dead frontend still listed, an `undeploy` gave `unknown_model` at once, unless the other was restarted meanwhile ([752](752-an-undeployed-model-stayed-unavailable.md)).

**A further attack.** A real proxy had four frontends, of which three were killed one by one. After a canary, its abandonment, a rollout, a rollback, an `undeploy`, a new `deploy` and a wiped store, it named every model and version rightly. It also worked with frontends of release 0.2 and of `8b21706`, and their proxies with ours. Whoever plays a proxy needs no token to hear the versions' names.
