# 1114. Hundreds of backed-up connections outgrow their room

**How it showed.** An independent check of the clients found it. Some 200 gRPC connections each had a stream that sent faster than the servers answered. The frontend closed some, and their requests got no response.

**The cause.** Each connection may send a window of 1 MiB that nobody reads yet, and all connections together have 256 MiB.

**The fix.** None was tried. A window that has been granted cannot be taken back, and a smaller one for all would slow every large request. A larger `--max-buffered-mb` makes more room, as the warning says.

**The test.** The second case of `test_bulk_clients_keep_their_connections` in `tests/test_backed_up_clients.py` is expected to fail.
