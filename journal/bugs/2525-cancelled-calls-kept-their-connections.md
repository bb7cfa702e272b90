# Cancelled background calls kept their connections

Found by an independent test of the Python client at e63038ca. With background calls under `asyncio.wait_for`, all 18 live calls were refused.

Background calls may have half of a client's connections. One that was cancelled left that count at once, but kept its connection until the response, up to a minute later. It now closes the connection, which also withdraws its work. Keeping it in the count would have made later background calls wait for answers that nobody wants.

The cost is a new connection after each such call. Test: `test_so_do_those_that_were_cancelled`.
