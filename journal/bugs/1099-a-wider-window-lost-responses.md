# 1099. A wider window lost bulk clients their responses

**How it showed.** An independent check found it while attacking [1105](1105-backed-up-streams-took-their-connections-window.md). With no fault at all, 24 connections of ten busy streams each got no response to 5,649 of 9,600 messages.

**The cause.** With 1 MiB for a connection, flow control had held clients back. With 16 MiB, about 200 busy streams filled the room for all connections, and some were closed with their requests under way.

**The fix.** We undid 1105, since the old bug costs some calls their time and this one lost responses. A smaller window for each stream might mend both, and we did not try it.

**The test.** The first case of `test_bulk_clients_keep_their_connections` in `tests/test_backed_up_clients.py` failed with the wider window. The two tests of 1105 are expected to fail.
