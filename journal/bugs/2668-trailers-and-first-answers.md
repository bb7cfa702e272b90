# Trailers, and the first large answer

Each of these fixes made its expected failure pass, and was undone. The code is in the commit "Try three changes that were not kept".

## `survey --watch` drops undeclared trailers

Hyper writes only the trailers that a `Trailer` header names, and that header leaves before they are known. We read each chunked request whole, and then declared its trailers.

The server then saw nothing of an upload until its end, so it could not refuse one early. One unfinished upload of 200 MiB took the relay from 22 MB to 235. That is too much for a relay in live traffic. What is left to try is an HTTP/1 writer of our own. `test_a_watch_passes_on_a_trailer_that_was_not_declared` is still expected to fail.

## A small query waits behind the first large answer of a kind

We sent each request of a kind that had not yet been answered on the connections for 64 to 256 KiB.

By the code, that only moves the wait. The first small query of each kind now waits for those connections to open, and behind photos or another new kind's answer. So does every later one until one is answered, which in overload may take long. That is commoner than the bug. Interleaved frames would mend it ([2498](2498-long-messages-behind-a-proxy.md)), and need a new protocol. `test_a_small_query_does_not_wait_behind_the_first_large_answer` is still expected to fail.
