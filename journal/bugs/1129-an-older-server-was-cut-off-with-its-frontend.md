# 1129. An older server was cut off with its frontend, and nobody missed it

**How it showed.** An independent check of upgrades found it. A frontend of this release and a server of an older one lost etcd together. `rollback` and `undeploy` exited 0, and said that the frontend could not answer alone. It gave 40 of 40 answers from the withdrawn version.

**The cause.** An older server leaves no trace, so once its lease had ended the commands knew of no server that had not heard.

**The fix.** A server's key says that it leaves a trace. A frontend's trace says whether it knows of any server whose key does not, and both commands fail while such a frontend has not confirmed.
The trace does not name those servers, since every frontend would then rewrite a long list for each one that is upgraded. So they are not told to let go.

The cost is that a frontend which vanishes during an upgrade makes both commands fail until `--forget-absent`, even if all of its servers have heard.

**The test.** `test_a_frontend_tells_of_an_older_server_that_may_be_cut_off_with_it` in `tests/test_recalls.py` failed before.

**The attack.** An independent check's rollback failed as it should when an older server was cut off with a frontend, and succeeded after the upgrade had ended.
