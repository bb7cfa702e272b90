# Idle servers woke their frontends

Our own test suite found this. `the_serving_threads_of_idle_nodes_never_wake` failed now and then, last in a run of the whole suite on the fixes in 2060 to 2065. Earlier entries supposed a busy machine.

Reading each thread's context switches ten times a second, in four idle fleets, showed five chores in a frontend, each every 3 to 5 s: the metrics' snapshot, the allocator, a timer of 4.1 s that we take to be tokio's wheel, its own reading of the store, and its server's. A server's announcement held the time of its last reading, which only frontends use, so each reading sent an unchanged announcement to every frontend.

The test asks for 1.5 s with no wake, and tried 40 windows that followed each other. By arithmetic, all 40 hold one of five such chores about once in 150 runs.

Servers now announce only what has changed. The test asks for the same 1.5 s within the same minute, but its window slides, so it no longer misses a quiet spell that straddles two windows.

It later failed every time, for another reason: servers had gained a thread that probes their workers five times a second. That thread no longer polls.

**Cost.** None: servers send less than they did.
