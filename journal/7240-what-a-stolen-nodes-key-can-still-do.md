# 7240. What a stolen node's key can still do

## A frontend's key takes out any number of servers

Only the writer of the list of fences keeps to a fifth of the fleet, and servers obey any frontend's `Fence`. We tried having each reader keep to a fifth, and servers ignore that message ([the patch](7240-readers-keep-to-a-fifth.patch)).

| Test | With the patch |
|---|---|
| `test_a_frontends_key_takes_out_no_more_than_a_fifth` | Its check holds. |
| `test_a_fleet_too_small_for_a_fence_keeps_it_from_that_version_through_any_restart` | **Clients get wrong exact answers.** |
| `test_past_a_fifth_of_the_fleet_a_wrong_server_raises_an_alert_and_stays_out` | No alert comes. |

So it was not kept. A fifth of under five servers is none, and beyond the fifth the list is all that a new frontend knows.

| Not built | Why |
|---|---|
| Beyond a fifth, run the disputed input, and drop only what is seen to be wrong | The store holds no input, and servers lose theirs when they restart. An honest entry whose input is lost then looks like a forged one. To heed it leaves the hole, and not to is the wrong answers above. |
| Beyond a fifth, have two servers agree on each answer | If all are named, two that were both found wrong would confirm each other. |

The same key could also send each server a recheck with a false output, or fill etcd. We keep the refusals, and the expected failure stays.

## Any node's key makes a withdrawal pass for done

A command decides from the processes' records, their reports, and their peers' word that they have ended. All servers share one role in etcd, and so do all frontends. Whoever has either key can erase that kind's records, and what is left is just what a fleet without those processes would have written. So the argument covers a frontend's key as well as a server's. Signed reports would not help, since an erased record has no signature to miss, and nor would waiting for a lease, which ends for a process that is only cut off too. It takes a certificate and a role for each node. A proxy has no key of the fleet, and an operator's cannot write.

## Two limits of the store

- **A frontend that is cut off while a folder store is wiped** refuses the servers that restart. They announce just what another fleet's would, and to use those would mix two fleets' orders. `known_issue_a_cut_off_frontend_uses_a_server_that_restarted_on_a_wiped_folder` shows it.
- **Twenty rollouts at 10,000 nodes take 1.2 GB of an etcd that is never compacted.** The manual requires compaction, which acts on all of etcd's users, so nodes do not ask for it. Nothing was changed, and it has no test.
