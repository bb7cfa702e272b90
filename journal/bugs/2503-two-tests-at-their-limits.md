# Two tests at their limits

**Found by** CI ([2301](2301-two-tests-that-failed-at-times.md), [2333](2333-two-tests-that-failed-at-times.md)).

**A crowd's memory at a proxy.** Usually most of the 3,000 requests have expired when they are read, and each connection takes 3.8 kB. With the frontend frozen and a long deadline, all are under way at once. They then took 10.2 to 10.4 kB each, of the 10 allowed: 3.2 idle, 3 for the body, and the rest for the request. So the test passed only by the machine's slowness. A waiting request no longer keeps room for writing its response, nor spare room for its headers. The same case takes 9.6 kB, in one run. The test is unchanged. It costs two allocations for each request.

**`test_a_deadline_under_the_models_time` is not mended.** One pause of over an eighth of the deadline is blamed for all 16 queries under way, and the drill allows 12 other causes in 60 misses. With the fleet stopped for 100 to 300 ms about once a second, the case of a model that has never finished failed 4 times of 4, each with exactly 16 `frontend_pause`. The other case passed. Naming a model that is known to be too slow before a pause left 2 failures of 4, since that model is not known to be, and was undone. Never blaming a pause for an untimed model would misadvise on a frontend that is starved from its start.
