# 585. Strangers took the thread by connecting again and again

**How it showed.** In an attack on 295, 16,000 connections with no token each sent one burst of calls or headers. A tenant's requests then went unanswered for over 3 s.

**The cause.** Each connection had 2 ms of its own, and could be slowed down only after it had run once. A gRPC connection that was hung up on with bytes unread also spun for 250 ms, since it waited for a turn to read that nobody would give.

**The fix.** All that strangers use comes out of a third of the thread, and is refunded to one that shows a token. When that is spent they wait before they run, the newest first. A connection that was made to wait does not take its bytes for newer than they are. A closing connection reads without turns. In the same floods a tenant's open connection got every answer, none slower than 60 ms. The cost is that new connections, which cannot be told from strangers, get in less easily during such a flood: some timed out or were reset.

**The test.** `test_strangers_get_little_of_the_thread_by_connecting_again_and_again` and `test_what_a_grpc_client_sends_once_it_is_hung_up_on_is_discarded`, both seen to fail. No test shows the age of bytes that waited.

**The attack.** Probes within a flood waited for up to 1.9 s. That is open ([665](665-a-flood-still-delays-newcomers.md)).
