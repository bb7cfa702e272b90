# 5105. Every server read the whole fleet

**Found by** an independent test at scale at db498c4a. The rollout of a version that needed a precedent cost etcd the square of the fleet.

**Cause.** Until a precedent was set, each server listed all reports before its load and again after it.

**Fix.** The precedent's key first holds a draft. One server takes the turn to read the fleet, and writes the proposal there. All load by that, and the first to finish takes the turn to look again and set it. A turn passes on after 4 s. Letting one server do all of it was rejected, since the others' loads would then follow its load.

| etcd sent, in a rollout | Needs no precedent | Needs one |
|---|--:|--:|
| 80 servers | 12 MB | 11 MB |
| 240 servers | 64 MB | 67 MB |

**Tests.** `test_servers_follow_the_proposal_that_another_has_read_from_the_fleet` and `test_a_server_takes_over_from_one_that_ended_while_it_chose_the_precedent`.

**Cost.** A load waits up to 4 s if the turn's holder ends.
