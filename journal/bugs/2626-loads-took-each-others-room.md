# 2626. One model's load took the room of another's rollout

**Found by** an independent test of the operator's tools at 11ee8e25, in a container of 500 MiB.

| How it showed | Cause | Fix |
|---|---|---|
| After a second model was deployed, a rollback of the first failed for want of memory. | Every load dropped the replaced versions, though it had room. To load one again takes 3.2 times its size. | Under a limit, and on the CPU, other models' replaced versions go only if the load runs short. |
| Beside a model that never fitted, 4 of 36 sound rollouts were stopped. | By reading: that model is tried every 10 s, and began each time without a turn. So it could take the room of a load on its last try. | A bundle that did not fit waits for its turn from then on. |

**Tests.** `test_a_later_model_that_has_room_leaves_the_way_back_open`, the next, and `a_bundle_that_did_not_fit_is_tried_again_only_in_its_turn`.

**Cost.** A load that needs a replaced version's room is begun twice.

**Left.** A rollback still fails if the old version has been dropped and cannot be loaded beside the new one. With no limit, or with a backend, nothing tells how much room there is, so any load still drops the replaced versions.
