# gRPC targets with escapes were reset

**Found by** an independent test with outside programs at 5ad347da.

**How it showed.** tritonclient could make no call to `unix:PATH` or `ipv4:A,B`.

**Cause.** gRPC's C library sends such a target as `:authority`, with percent escapes. `h2` 0.4.21, the newest, resets the stream before we see it.

**Fix.** The escapes are overwritten as the bytes are read, at both doors and in the tap. That takes following HPACK's lengths, but not its table. Carrying a patched `h2` would be far more code to keep.

**Tests.** `test_a_grpc_client_may_list_several_addresses_or_name_a_unix_socket`, and one in `authority.rs` for every split of the bytes.

**Cost.** Each HTTP/2 header block is walked once more. That was not measured.
