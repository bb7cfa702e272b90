# 205. `status` deleted a user's files

**How it showed.** `status --store .` in a project's folder deleted two of its three files.

**The cause.** Any folder with a `models` folder passed for a store. Reading a section took a file that began with two numbers for an expired lease, and removed it.

**The fix.** Reading changes nothing, and makes no folder. A folder is a store if it has the five sections that every release has made, or holds nothing but what a store holds. Only a node sweeps, only in leased sections, and only records with JSON in them. The same rule now holds for `up --state`, `bench --out` and `survey --out`, which wrote over any `fleet.json`, `record.bin` or `report.html`. The cost: a new store cannot share a folder with other files.

**The test.** `test_a_folder_of_the_users_is_not_taken_for_a_store` and `test_no_command_writes_over_a_file_of_the_users`, in `tests/test_stores.py`, failed before the fix. So did `only_a_dead_nodes_keys_are_swept_and_not_by_reading`. The review's reproduction no longer shows it.

**The attack.** An independent attempt ran `status` and a server on a user's folder that had all five sections, and a file like an expired lease. Neither removed anything. `undeploy NAME --force` there does remove the file `models/NAME`, as it must a record that cannot be read.
