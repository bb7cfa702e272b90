# 7311. A flood could close a small connection that was owed a response

**Found by** reading, and never seen on real processes.

**Cause.** Once connections held 352 MiB, any connection of a large token was closed if it grew. With no tokens, that is any client's.

**Fix.** One that is owed a response and holds less than the average stays until 368 MiB. The flood's larger connections are closed before that, and each frees more than the average.

**Test.** `a_flood_closes_its_own_connections_before_a_smaller_one_that_is_owed_a_response`. It sets the sizes itself, and no real flood was played.

**Left.** A connection that itself holds more than the average is closed with its responses, and at 368 MiB any that grows. Neither has a fix within a bound on memory: TLS and HTTP/2 must read a client's frames in order to write to it, and keep what those make them keep.

The same holds for a client that reads nothing while others need its memory. Its responses can be kept only by refusing clients that do read, which lets one client shut out all. `test_a_client_whose_memory_is_needed_still_gets_its_response` stays an expected failure.
