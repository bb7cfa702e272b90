# A proxy waited for word of the models

**Found by** the medium audit at 50fda1c1. It was that run's only late response.

**How it showed.** While every frontend was restarting, the second of two pipelined requests with 5 ms was refused after 36 ms. The proxy responded to others meanwhile.

**Cause.** While no link had told it of the models, a proxy showed each request's token to a frontend before it read the body, even a token that it knew. That takes up to 20 ms, whatever the request's `timeout`, and the two waited in turn. The record fits this, but does not show the waits themselves.

**Fix.** With a known token the body is read at once. Only a request that names no `timeout` then waits to hear its model's.

**Test.** `test_a_request_with_a_timeout_does_not_wait_for_word_of_the_models` failed before.

**Cost.** A known token that has been revoked gets its body read in that state, as it does at other times.

**What is left.** A token that the proxy has never seen still waits for up to 20 ms, so that strangers' bodies stay unread. A shorter `timeout` can then be refused late, as at a proxy that has just started.
