# 7111. What is left of servers and backends

| Bug | Why it stays | Expected failure |
|---|---|---|
| Several requests with an input that crashes backends can crash them all. | A crash shows only when its input runs, and different inputs cannot be told from harmless ones before that. The CPUs answer meanwhile, so no promise is broken. | None is needed. |
| With sampling, a stream of near ties keeps every answer compared. | On such an input the backend's label is not the model's, and only a comparison replaces it. Nothing marks the next tie before the CPU has run it. So any rule that ends the probation while they keep coming lets wrong labels leave as exact, in exchange for speed. | `known_issue_one_clients_near_ties_do_not_keep_a_backend_at_the_cpus_speed` |
| Over its label budget, a backend has every answer compared until it reloads. | A sound engine with one client's chosen inputs, and a wrong file that is right on most inputs, give the same record: some mislabels and then many right answers. To let the first off is to let the second off, which `no_run_of_right_answers_lets_a_wrong_file_off` forbids. | `known_issue_one_clients_mislabels_do_not_keep_a_backend_at_the_cpus_speed` |
| On two machines, a version with no known answers pauses during the upgrade from 0.5. | A server of 0.5 confirms nothing, and cannot be changed. The upgraded machine could serve unconfirmed beside it, but a wrong one would then answer while a sound one is there. `record-answers` before the upgrade avoids the pause. | `test_two_machines_serve_a_version_with_no_answers_throughout_the_upgrade` |
| With no idle core, a killed server's worker in the idle class keeps its memory for long. | A process frees its memory as it runs its own exit, in its own class, and only a privileged one can be taken out of that class. `process_mrelease` could free it from outside, but needs a process that outlives the server. The loader now dies by SIGKILL, in case it is stopped. It could be woken by SIGCONT instead, and free its workers in a handler. That was not built. It is one worker for each version. | `test_a_killed_servers_idle_worker_frees_its_memory_though_no_core_is_idle` |

## The flood test on a crowded machine

`test_a_flood_ends_no_server_and_costs_another_tenant_little` had failed at loads of over 100. We ran it on four cores.

| Those cores also had | The flood | Answered, of 4,000 |
|---|---|--:|
| Only its other two cases | Each kind | Enough, in all three |
| Twelve other fleets | Hangs | 3,740 and 3,007 |
| Twelve other fleets | None | 3,982 |

It needs 3,997, so there it fails with no flood at all. All but 3 of 1,271 refusals named the frontend's own pause or its socket, and no server's isolation was at fault. The test excuses a core that is away, and not a frontend that waits for one. So it needs cores that are not crowded, and it is unchanged.
