# 1093. An older frontend served a withdrawn version through an older server

**How it showed.** An independent check of the operator's commands found it. Half way through an upgrade, a frontend of an older release was cut off from etcd for longer than its lease.
`rollback` and `undeploy` exited 0 in silence, and that frontend went on answering from the version through the one older server that was left.

**The cause.** An older server keeps a version for as long as it gets queries, and an older frontend leaves no trace. The commands looked at older servers only if they missed a frontend.

**The fix.** Within 15 s, an older server reports a withdrawn version that it still gets queries for. While the fleet has such servers, `rollback` and `undeploy` watch their reports for 17 s.
They fail if one names what has ended, and otherwise warn that those servers keep it for a while.

The cost: both commands take 17 s longer until the last server has been upgraded.

It stays open for a frontend that is quiet meanwhile, and asks again within the 45 s for which the server keeps the version. The older releases cannot be changed.
To wait that time out would make every rollback during an upgrade take a minute, and we did not try it.

**The test.** `test_an_older_server_gives_away_a_frontend_that_left_no_trace` in `tests/test_recalls.py` failed before. `test_an_older_server_gives_away_a_quiet_one_too` is expected to fail.

**The attack.** An independent check's healthy fleets with either older release got only the warning, and a cut-off frontend of 0.2 made both commands fail. An older server that was itself cut off was missed ([1129](1129-an-older-server-was-cut-off-with-its-frontend.md)).
