# 267. A proxy believed a cut-off frontend

**How it showed.** Half of a new model's requests failed as `unknown_model`, while one of two frontends was cut off from the store.

**The cause.** That reason was taken as final.

**The fix.** The proxy asks its other frontends, four in all at most, and passes it on only if they agree. It puts nobody to rest for it, or a caller's typing mistake would. A request for a model that does not exist now costs up to four frontends a refusal each, and no inference.

**The test.** `test_one_frontend_that_has_not_heard_of_a_model_is_not_believed`, in `tests/test_proxy_fleets.py`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** An independent attempt tried a gRPC stream, `/classify` and both checks of a model's readiness. gRPC's was still believed (entry 443).
