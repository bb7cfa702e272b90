# 664. Strangers had all of a proxy's places and time

**How it showed.** Silent connections with no token took every place at a proxy, and a tenant was turned away for as long as they stayed (583).

**The cause.** A proxy has no tokens, so its door took everybody for known.

**The fix.** A connection is a stranger's there too, until it shows a token that a frontend has taken. One that has shown any token is not held to a stranger's 32 calls, or a tenant's first burst would be refused. Nor is it dropped while a whole request of its is under way: without that, 500 of 1,300 honest gRPC calls were broken behind frozen frontends. The cost is a frontend's: [a flood delays new connections](665-a-flood-still-delays-newcomers.md). And while no frontend answers, callers with a token that the proxy has never seen stay strangers.

**The test.** `test_strangers_give_their_places_at_a_proxy_to_a_tenant`, seen to fail. `test_a_proxy_takes_a_burst_of_calls_with_a_token_that_it_has_not_seen` and `test_a_proxy_drops_no_call_whose_token_awaits_a_verdict` guard against the fix itself.

**The attack.** 1,500 connections with made-up tokens opened up to 3,000 calls each at a real proxy, whose frontend was running or frozen. It peaked at 115 MiB. But 5,000 with three calls each [took all of its calls](753-made-up-tokens-took-a-proxys-calls.md), and 219 MiB.
