# A full network collapsed the fleet

**Found by** a run of `kestrel` behind proxies ([1501](../1501-a-full-network.md)). It is mended between frontends and servers, and open between proxies and frontends.

**How it showed.** In simulation, a frontend's machine passed 1,100 messages a second, and all of its 600 queries missed.

**Cause.** Nothing was shed. Every late query cost a job, a cancellation and a reply, so the queue grew by half a second each second.

**Fix.** Once every job for 150 ms has spent longer on its way than it had in all, only a window of jobs may be in flight, and none is redundant. Other queries are `overloaded`, unless they have over four times as long. The window begins at four, and follows the trips of the jobs that come back. It goes once it has shed nothing for a second. The late jobs must come apart from each other and from several servers, so that neither a pause nor one slow server begins it.

These are the shares missed on 8 frontends and 30 servers of `kestrel-shared.toml`, at 4,800 queries a second, for one seed. **It was not run on a real network.**

| `packet_us` | 200 | 400 | 600 | 900 | 1,500 | 3,000 | 200, proxies | 400, proxies | 900, proxies |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 4.3% | 40% | all | all | all | all | 42% | all | all |
| A query let in for each output | 4.3% | 45% | 94% | 98% | all | all | 41% | all | all |
| A window that aims at half of the spare time | 4.3% | 37% | 47% | 61% | 80% | all | 72% | 93% | all |
| **At three quarters, and quick to reopen** | 4.3% | 23% | 36% | 38% | 67% | all | 42% | 94% | all |

The first try failed because a full network returns few outputs: its jobs are cancelled. A window that reopens slowly missed less at 400 and 600 (18% and 25%), but by arithmetic would take over a minute to regain 600 jobs of 160 ms.

**What is left.** Proxies shed nothing, so their calls alone can keep a frontend's link full. At three times what the network carries, links are given up before the window can begin. Some runs with proxies, before and after, end with queries still open at a frontend, which the simulator calls dropped. We take them for calls that had only just come, but did not trace them.

**Tests.** `test_a_network_that_is_over_full_still_carries_some_queries` was an expected failure. `test_so_does_one_that_proxies_fill` is one.

**Cost.** A few comparisons for each job. While the window holds, a batch that is larger than it is refused.
