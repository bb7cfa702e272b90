# 7406. The tap failed a first call, and dropped trailers

**Found by** an independent test of the clients at db498c4a, and a review of what the documents admitted.

**How it showed.** Behind `survey --watch`, ten gRPC channels of ten failed their first call, 5 s after their server had restarted. HTTP trailers that no `Trailer` header declared were lost.

**Cause.** The relay was a server and a client of its own. It greeted callers by itself, did not look at the server's socket until the first request, and wrote each message anew.

**Fix.** A client's first bytes show its protocol, and the server's socket is watched from the start. HTTP/2 greets the server at once. HTTP/1 passes byte for byte, and is only read along. To declare trailers for the sender, we would have had to hold whole streams back and change their heads.

**Test.** `test_a_watch_hangs_up_on_a_client_that_had_asked_nothing`, `test_a_watch_gives_each_inference_its_own_status`, and `test_a_watch_passes_on_a_trailer_that_was_not_declared`, which was an expected failure.

**Cost.** A client that is slow to read a large response now lengthens its logged time.
