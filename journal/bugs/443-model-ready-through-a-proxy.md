# 443. A proxy believed a cut-off frontend's `ModelReady`

**How it showed.** With one of two frontends unaware of a model, 20 of 30 gRPC calls through a proxy said that it was not ready.

**The cause.** The protocol answers that with `ready: false` and no error, so the proxy of entry 267 saw no reason to ask another frontend.

**The fix.** The response now carries the `reason` header that the proxy goes by. A frontend of an earlier release is still believed.

**The test.** `test_one_frontend_that_has_not_heard_of_a_model_is_not_believed` now asks this too, and failed on it without the fix.

**The attack.** A real proxy had two frontends, of which one did not know the model. Readiness, metadata, config and statistics over HTTP, compressed gRPC and a stream were all right. But with the other frontend frozen, the proxy soon passed on `unknown_model`, where `unavailable` would be truer. That is mended in [662](662-unknown-while-its-frontend-was-frozen.md).
