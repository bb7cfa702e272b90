# 752. A proxy called an undeployed model `unavailable` for ever

**How it showed.** One of a real proxy's two frontends was dead, and the other was restarted across an `undeploy`. Clients were told to retry for as long as the dead one was listed.

**The cause.** A proxy [forgot a model](662-unknown-while-its-frontend-was-frozen.md) only if it saw a frontend drop it on one connection.

**The fix.** It compares with what that address last said. The cost is that a frontend which comes back unable to load a model has the proxy forget who else had it.
If no frontend that is alive ever told it of the model, it still cannot tell them from ones that are behind, and says `unavailable` until the dead one is unlisted.

**The test.** `test_an_undeployed_model_is_unknown_though_a_dead_frontend_is_listed` in `tests/test_proxy_fleets.py`. Its second case failed without the fix.
