# 2236. A restart lost the largest model

**Found by** an independent test under real memory limits at `952d516f`, and by reading around it.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart, a server held five small models and refused the large one that it had held beside them. | Loads began together. The quick ones kept the room that the large one needed for a moment. | Where room is short, the largest loads first. A new server waits until it has fetched them all. |
| After a flipped bit, a server exited for want of memory. | Its reload kept the damaged copy. | If that runs short, the old copy is ended and the load is tried again. |
| Not seen: a worker that somebody killed could count against its input. | Any kill for memory on the whole machine made it pass for greedy. | The count is that of the server's own cgroup. |

Unloading small models when a large one fails would cost a start nothing, but a model that can never fit would then interrupt the others.

**Tests.** `test_a_restarted_server_loads_all_that_it_held_before`, `test_a_damaged_copy_makes_room_for_its_successor` and `kills_in_other_containers_are_not_counted`.

**Cost.** Under a limit, a new server's loads wait for its slowest fetch, for 20 s at most. With less room than five times their files, they also take turns. A fetch that takes longer can still lose its place.
