# 7310. Malformed requests that were not told so

**Found by** the project's own audit.

**How it showed.** During a reload, a compressed malformed request was `unavailable` where a plain one waited and was `bad_input`.

**Cause.** The wait came before decompression, so the request's `timeout` was unknown, and it did not wait at all.

**Fix.** A body is decompressed first, as over gRPC. That deletes the special case.

**Test.** `test_a_compressed_malformed_request_is_told_so_during_a_short_reload`, which was an expected failure.

**Cost.** A compressed request for an unknown model is decompressed before it is refused.

**Left, with no fix.** Both refusals are true, and a retry is told `bad_input`. `tests/test_unjudged_requests.py` has an expected failure for each.

| A malformed request is | Why it cannot be judged |
|---|---|
| `unavailable` while its model does not load | Only the model says which name and shape are right. Waiting for longer than half of the request's time would move the limit, and cost every sound request its retry elsewhere. |
| `overloaded` | Its fault may be in its last byte. To find it the frontend must keep and parse the body, which is the memory and the time that it lacks. |
