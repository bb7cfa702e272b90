# 4543. A proxy on a full link missed every photo

**Found by** capping a proxy's link to check [4540](../4540-a-starved-proxy.md). The goals for a capped link have only stock clients, and the simulator's calls travel whole.

**Cause.** The most urgent photo is sent first, and abandoned when it expires ([4051](../4051-one-link.md)). On a full link every photo was begun too late, so none had a reply. No trip was timed, and the window never began. Where it did, the abandoned photos still counted as in transit, and kept it shut until it was dropped.

**Fix.** A call that expires with no receipt, while its frontend is being heard, counts as a trip of that length. Expired calls are no longer in transit once their frontend has said nothing for 100 ms.

`bench` sent 400 JPEGs of 75 kB a second through one proxy to four frontends, for 6 s from cold, with `network.mbit` and a round trip of 2 ms. Each row adds to the one before.

| Missed %, for each seed | At 0.8 of the link | At 1.9, where 47 is necessary |
|---|--:|--:|
| Before | 11.4, 16.8, 13.8 | 99.9, 99.4, 98.6 |
| 4540's change alone | 8.2 | 99.2 |
| **The fix** | 9.3, 8.3, 15.3 | 77.9, 77.9, 75.5 |
| And an answered ping forgets only expired calls | 18.1 | 76.3 |
| And trips of half a deadline shrink the window though most calls are answered | 14.6 | 70.9 |

The last two are in [the trials](4543-trials.patch). The fix's two halves were not timed apart.

**Cost.** In the simulation of [2496](2496-proxies-kept-a-full-network-full.md), with both changes, five loads went from 45.4, 74.8, 70.9, 91.0 and 97.6 missed to 43.8, 76.3, 74.3, 90.9 and 97.5, on one seed.

**What is left.** The window grows until most calls fail again, so such a link answers under half of what it could. A proxy does not pace its bytes as a frontend does ([3832](../3832-pacing-a-full-link.md)).

**Test.** `calls_that_never_arrive_whole_get_others_shed_until_their_way_is_empty`.
