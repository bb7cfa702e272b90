# 752. A proxy called an undeployed model `unavailable` for ever

**How it showed.** One of a real proxy's two frontends was dead, and the other was restarted across an `undeploy`. Clients were told to retry for as long as the dead one was listed.

**The cause.** A proxy [forgot a model](662-unknown-while-its-frontend-was-frozen.md) only if it saw a frontend drop it on one connection.

**The fix.** It compares with what that address last said. The cost is that a frontend which comes back unable to load a model has the proxy forget who else had it.
Frontends also name the models that the store says were undeployed, with the epoch of each model's settings. Such word overrules only older word, so a frontend that is cut off cannot deny a model that was deployed again.

**The test.** `test_an_undeployed_model_is_unknown_though_a_dead_frontend_is_listed` in `tests/test_proxy_fleets.py`. Its second case failed without the fix.
`test_an_undeployed_model_is_unknown_though_only_a_dead_frontend_ever_had_it` shows the epochs' part, and failed without them.

**The attack.** The first fix had no answer to a frontend that starts only after the `undeploy`. That is the second test.

**A further attack.** Thousands of undeployed names [kept a frontend from the store](957-undeployed-names-kept-a-frontend-from-the-store.md). With that mended, an `Alive` had 165 kB for 5,000 names and 660 kB for 20,000, and a ping took 3 and 22 ms on a busy machine, where it had taken 0.2. That cost stays. A proxy still had each of 100 requests answered in 60 ms, and so did the frontend beside 20 strangers who pinged it.
