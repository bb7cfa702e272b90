# The backlog of a short pause

**Found by** the full audit at f207bec9, under a load average of up to 170. One HTTP response was 34.8 ms late, and pauses explain 28.8, so it broke the limit by 1 ms. The record is gone. **This is not mended.**

**The suspect.** [Hasty requests go first](560-the-hasty-go-first-after-a-freeze.md) only after a pause of 50 ms. We lowered that to 15, stopped a frontend for 27 ms, and sent it batches of 13 rows and then a request with 5 ms. These are the median times from waking to that refusal, in three alternating runs of 50 pauses, with a development build and plain HTTP.

| Batches ahead of it | From 50 ms | From 15 ms |
|---|--:|--:|
| 6, about the audit's rate | 0.57, 0.75, 0.50 ms | 0.51, 0.50, 0.47 ms |
| 40 | 1.95, 1.92, 1.53 ms | 0.81, 0.81, 0.78 ms |

**It was undone.** The worst of 300 refusals took 3.2 ms without it, so such a backlog does not explain 6 ms. An idle thread ticks only every 40 ms, so quiet spells would pass for pauses, and overload has been tested only with the old bound. The code is in the commit "Try three changes that were not kept".

**What we could not check.** The audit excuses the serving thread's waits for a core. It does not see that thread sleep on a page fault, or on a lock whose holder has lost its core, and both grow with such a load. Our test also had no TLS, and no outputs waiting from servers.
