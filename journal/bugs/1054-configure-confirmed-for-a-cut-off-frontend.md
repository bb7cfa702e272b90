# 1054. `configure` confirmed what a cut-off frontend had not heard

**How it showed.** An independent check of the operator's commands found it. A frontend had been cut off from etcd for 15 s. `configure --default-min-confidence 0.95` exited 0 with no warning,
and 71 of that frontend's 257 reconstructions were less confident than that.

**The cause.** The command waited only for nodes that had a lease, and only warned of those.

**The fix.** It looks for absent frontends as `rollback` does ([965](965-a-firewall-that-rejects.md)), and exits non-zero while one that may be running has not confirmed a deployed model's defaults. The settings are stored all the same.
The frontend itself cannot be told, and must answer on as it would if the store were down ([521](521-a-withdrawal-reaches-servers-that-are-cut-off.md)). A move needs no such check.

The cost: the command waits up to 15 s more for a frontend that is late. After one has died on another machine, it fails until it is run once with `--forget-absent`.

**The test.** `test_no_setting_is_confirmed_while_a_frontend_that_is_cut_off_lacks_it` and the test after it, in `tests/test_dead_nodes.py`, failed before.

**The attack.** An independent check found that a frontend on `0.0.0.0` never counted as dead ([1126](1126-a-frontend-on-every-address-never-counted-as-dead.md)).
It failed as it should for a frontend that an independent check cut off, and worked beside both older releases. It missed a frontend that was still loading, which is mended.
