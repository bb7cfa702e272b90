# 7308. A TLS client beyond `--max-connections` was hung up on

**Found by** reading at db498c4a, and shown by an independent test of the clients.

**How it showed.** The client saw a broken handshake, where the manual promises a 429.

**Cause.** The refusal was written only on plain sockets.

**Fix.** Such a client gets a handshake, in the same fair queue as any other, and then the refusal.

**Test.** `test_a_tls_client_beyond_the_most_connections_is_told_so`.

**Cost.** A handshake for each refusal, and up to 2 s of one of the 64 places for clients that are being turned away.

**Left.** Beyond those 64 a client is still hung up on, with TLS or without, since each needs a descriptor.
