# The tap hid a dead server

**Found by** an independent test with outside programs at 5ad347da.

**How it showed.** Behind `survey --watch`, gRPC's round robin and nginx kept sending half of all calls to a dead server.

**Cause.** A relay accepted every connection and made up a 502. To a balancer, that is a live server's answer.

**Fix.** Each client's connection has exactly one to the server, and ends with it. Once a dial fails, the relay stops listening until one succeeds. A relay cannot know sooner without probing a healthy server, so one connection is accepted and closed first. It is logged as a 502.

**Test.** `test_a_watch_hangs_up_and_refuses_connections_when_its_server_does`.

**Cost.** One connection to the server for each client's. Its effect on time was not measured.
