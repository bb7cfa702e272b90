# Nothing noticed an etcd with no roles

A review of the documents at 5ad347da found this admitted and untested. If step 4 of the guide was skipped, any node's certificate could change a version.

As a secured node connects, it asks for a write among the models on a condition that never holds. If etcd allows that, the node does not use it, says why, and tries again. A running node serves on meanwhile. It costs one request for each connection, and checks no other right.

A test of a secured fleet also found that replacing the authority as the guide said locked commands out, since etcd reads its authorities only as it starts. The guide now restarts etcd before any certificate changes. A restored etcd has the admin's password of its backup, which is etcd's own state, so the guide says to replace it again; nothing enforces that.

Tests: the last two in `tests/test_new_credentials.py`.

The whole suite showed that this broke `bench --certificates`, which uses no roles. Its fleets now pass `--allow-etcd no-roles`. Test: `test_with_certificates_no_part_needs_to_be_insecure`.
