# 875. Forty endless senders held up every handshake from their address

**How it showed.** Forty connections poured plain text into a TLS port. An honest client at the same address then waited 9.5 s for its handshake, until they timed out. Before [addresses took turns](665-a-flood-still-delays-newcomers.md) it had waited 5 ms.

**The cause.** A connection kept its rank for all of its steps on the thread of handshakes, and discarding what a refused client sends has no last step. Older connections that were always ready always went first.

**The fix.** A connection keeps its rank for eight steps, and then joins at the back for each. Beside 200 such senders a handshake now took 10 to 15 ms.

**The test.** `work_that_never_ends_does_not_keep_its_peers_later_work_waiting` in `rota.rs` failed without the fix.

**The attack.** Forty connections poured plain text, records of one byte or warnings into a real TLS port. The slowest of ten handshakes from their address took 35, 144 and 105 ms, and 43 ms without them, on a busy machine.
