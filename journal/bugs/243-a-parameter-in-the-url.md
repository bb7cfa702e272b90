# 243. `exact_only` in the URL of `/infer` was ignored

**How it showed.** A client that wrote it as for `/classify` got reconstructions.

**The cause.** `/infer` did not read its query string. Nor did anything look beside `inputs`, on a tensor or in a header.

**The fix.** Ours are refused in all of those places, with where to put them. Obeying them would have meant teaching proxies each place too.
A header named `timeout` is let pass, since gateways set their own.

**The test.** `test_a_parameter_in_the_wrong_place_is_refused`. It failed without the fix, and the review's reproduction no longer shows the
bug.

**The attack.** On real processes, escapes and other spellings in the URL were refused. A misnamed `parameters` was ignored ([588](588-parameters-that-were-still-overlooked.md)). So are the headers `X-Exact-Only` and `ExactOnly`.
