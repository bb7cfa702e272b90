# 680. A recall took out a version that was current

**How it showed.** `undeploy` ran on a copy of the store, as it might in another fleet whose dead server had the same address. A server that was in touch with its own store let go of its current version, and had to load it again.

**The cause.** It let go first, and read the store afterwards.

**The fix.** It asks the store first, and ignores the recall of a version that is live there. A server that is cut off lets go up to 2 s later than it did. While its store is down, any member can still recall a version from it.

**The test.** `test_a_recall_does_not_take_out_a_version_that_the_servers_own_store_calls_for` in `tests/test_cut_off.py`. It failed before. The last test there shows what is left, and is expected to fail.

**The attack.** A real server and frontend reached a real etcd through a relay that then passed nothing. `undeploy` succeeded after 9.3 s, and they had stopped answering just before. Once the model was deployed again and the relay woke, they answered.
