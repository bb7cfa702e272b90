# 1091. A server that was still loading ignored its recall

**How it showed.** An independent check of the core found it. A server and a frontend were cut off from etcd while the server loaded the serving version. `rollback` reached the server and exited 0.
When the load ended, the two answered from that version for as long as the cut lasted.

**The cause.** A server dropped the recall of a bundle that it did not hold yet, and the command took "does not offer it" for "has let go".

**The fix.** A server heeds the recall of any bundle that it wants, loaded or not, and a load that ends after that is never offered ([1038](1038-a-load-outlasted-its-withdrawal.md)).
It gives its store 2 s to contradict a recall, and the load may end within them. So the command listens for at least 2.5 s, and if the bundle turns up, waits for it to go.

The cost: where a server has to be told and offers none of the bundles, the command takes 2.5 s longer.

One gap is left. Nothing on the wire says what a server is loading. So one that is cut off, is still loading and also cannot heed the recall, as after a change of the admin token, is taken to have let go.

**The test.** `test_a_server_that_is_cut_off_while_it_loads_lets_go[False]` in `tests/test_recalls.py` failed before. The gap has `test_a_loading_server_that_heeds_no_recall_is_not_trusted`, which is expected to fail.

**The attack.** A server that an independent check cut off while it loaded gave no answer after a rollback or an undeploy.
