# Two tests that failed at times

**Found by** CI ([1480](../1480-a-crowd-and-a-late-refusal.md)), and one run on a loaded machine ([1260](../1260-memory-is-reserved-before-it-is-promised.md)).

**`test_a_crowd_gets_a_response_each_and_costs_little_memory[proxy]`** allows 10 kB for each connection. A quicker machine has more of them under way at once, and with all 3,000 they took 12.2 kB each. A waiting request kept room for steps that it had finished, and for two whole responses. Those are now boxed, and the same crowd takes 10.07 kB in a development build, in one run. So it would still fail if over 98% were under way at once, where it did at 75%. That would take reading all 3,000 within their 60 ms, which run from before the proxy wakes. The test is unchanged.

**`test_a_request_has_not_stalled_while_its_door_was_paused`** once found a proxy's connection closed with no response. That was before `53fc29ad` replaced hyper's server, and our code for a head that stalls, with the present one. In that, every way out of reading a head writes a response first. We never found the cause, and the code that showed it is gone.

**Cost.** A few more allocations for each request, which were not timed.
