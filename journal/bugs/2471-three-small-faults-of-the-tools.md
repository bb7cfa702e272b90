# 2471. Three small faults of the operator's tools

**Found by** an independent test of those tools at e63038ca.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a lost rollback and a new admin token, new nodes served the withdrawn version | The report of the loss was signed with the old token | The first order with the new token signs such reports again | `test_a_new_token_voids_no_report_of_a_lost_order` |
| A secured command with a wrong `--store` left a process for good | Its standby outlasts any outage | The standby starts only once the store has answered | `test_a_command_that_never_reached_the_store_leaves_no_process` |
| `status --check` passed on a folder store whose disk was full | Only etcd was asked | It tries a write in the folder | `test_so_does_a_full_folder` |

All three tests failed before.

**Cost.** One more read in a secured command.
