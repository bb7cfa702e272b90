# 4680. A renamed server counted twice, so its machine was not fenced whole

**Found by** one failure of `test_a_recheck_follows_its_machine_to_another_address[lives-renamed]` in a full run: "waited 60 s for a fence". The store did have a fence, after 41 s as usual. But it was on the server `renamed`, with the dead `odd` as its neighbour, and not on their machine.

**Cause.** A recheck passes to a machine's newcomer when its frontend forgets the accused, which takes a lease and 30 s. The server tells every frontend of the failure, and the first to write it decides how wide the fence is. A frontend that had not yet forgotten the old name saw two servers on the machine, where a fleet of five has room to fence one. The wrong server was still kept out, and the machine from that version. A second server that came to the machine could have served other versions.

**Wrong guess.** The recent changes to tasks and upkeep were suspected, and have no part in it.

**Fix.** When a recheck fails under another name than it was accused under, the old name is left out of the count. The stored accusation has that name, so each frontend writes the fence that the rechecking one would. Leaving out every server with no lease was not tried: such a server may be alive, and more than a fifth could then be fenced.

| Runs that failed | Before | After |
|---|---|---|
| The test as it is, 16 at a time | 0 of 32 | 0 of 32 |
| With the race forced | 4 of 4 | 0 of 4 |

To force it, the second frontend was frozen for 4 s as the old lease ended, and the first for 2 s as it ordered the reload, of a server behind a `Misreader`. That takes a minute and rests on sleeps, so it was not kept.

**Test.** `a_renamed_server_counts_once_though_the_frontend_still_routes_to_its_old_name`.

**Not changed.** The newcomer is kept from the version for those 41 s before its recheck begins.
