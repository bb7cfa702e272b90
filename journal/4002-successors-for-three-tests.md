# 4002. Successors for three tests

[3980](3980-an-independent-check-of-0.6.md) found three of the scheduler's tests weaker than those before them.

- **A paused server's link is opened afresh for background work alone.** The old assertion is back, and the system had to change for it. A silent link was closed 2 s after a job's deadline, which for background work is a minute away. It is now closed 2 s after its job stopped being wanted.
- **Lasting overload.** Busy servers alone are no longer overload, since patient work fills them too. The test had 198 refusals, and now holds the threshold from both sides: 15 refusals in a second of 1,000 queries are none, and 22 are.
- **The backlog's queries had 50 to 100 ms more.** Four of them have the usual deadline again, with a model of 10 ms. One of 32 ms gets a smaller job at once, and never waits there.

One test changed with [4000](4000-where-a-busy-fleets-misses-come-from.md). `a_query_keeps_its_own_job_for_longer_when_few_smaller_ones_are_left` had jobs of exactly 32 ms, for which every risk has the same moment. They now vary by a tenth, and its assertion is the same.
