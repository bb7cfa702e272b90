# 681. Dead nodes failed `rollback` and `undeploy`, with no way out

**How it showed.** Once a frontend and a server had vanished, both commands failed for a day, and the error named no remedy. With 3,000 dead nodes and 1,024 descriptors they failed though every port refused.

**The cause.** All nodes were called at once, and a call that found no descriptor counted as silence.

**The fix.** At most 512 are called at a time, so each further 512 that are silent take 2 to 7 s more. The error names the key to delete for a node that is down for good.

**The test.** `test_thousands_of_dead_nodes_leave_no_doubt_for_want_of_descriptors` and `test_the_doubt_about_machines_that_have_died_names_a_way_out` in `tests/test_cut_off.py`. Both failed before.

**The attack.** A real etcd held the traces of 1,200 silent nodes and 400 whose ports refused, beside a server and a frontend that were cut off. With 1,024 descriptors, `undeploy` stopped those two, and failed after 18 s for the silent ones. To delete a key for each is no way out at that size, so there is now `--forget-absent` ([journal 782](782-nodes-were-forgotten-after-a-day.md)).
