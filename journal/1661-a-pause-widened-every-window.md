# 1661. A pause widened every gRPC window

**The problem.** `test_bulk_clients_keep_their_connections` failed at times with 400 connections. It passed four of four runs beside spinning processes. When we stopped and resumed the frontend at random, it failed six of six: streams were refused for want of memory, on connections that had a window of 1.5 MiB though they had sent one message.

**The cause.** After a pause, a read ends its connection's turn, so that older and newer bytes get different times of arrival. It did that by using up the turn's 64 KiB, and the window took that for bytes read. So every connection looked busy and became wide, and a wide one's stream needs room.

| Tried | Runs that failed |
|---|--:|
| A connection starts wide only while there is room | 2 of 6 |
| That, and keeping room for each wide start until its stream comes | 8 of 8 |
| **The first, and a turn counts the bytes that it read** | 0 of 8 |

The first two guessed that the wide starts were to blame. The second also freed each start sooner, so more connections got one.

`test_one_that_was_given_up_for_dead_serves_only_with_servers_that_have_a_lease` passed nine of nine runs beside spinning processes. We did not find why it fails at times.
