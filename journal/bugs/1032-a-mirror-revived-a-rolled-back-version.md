# 1032. A mirror revived a version that was rolled back

**How it showed.** An independent check of serving under faults found it. A frontend lost etcd while version 2 served, and rightly refused once that was rolled back.
The operator then looked into the bad version with `rollout start 2 --mirror`. That frontend gave it all of its queries again, for as long as the mirror lasted, and nothing said so.

**The cause.** All that stops a frontend which has not heard is that servers let the version go. A job names only its digest, so loading the version for any purpose revived that frontend's old view.

**The fix.** `rollout start` refuses a canary or a mirror of a version that has been tried before, unless every frontend that may be running has heard of the model's latest change.
It names those that have not. A version that was undeployed and deployed again counts as tried.
An order that gives the version all the traffic at once goes ahead, as `rollback` must, since such a frontend is then only early.

Servers could instead tell frontends which rollout they hold a version for. That needs a new message, and would not stop frontends of older releases, so it was not tried.

The cost is that a frontend which died on another machine holds up such an order until the operator passes `--forget-absent`. The command of an older release makes no such check, and a frontend of release 0.2 is not missed once its lease has ended.

**The test.** In `tests/test_revivals.py`, the two tests of a frontend that has not heard failed before. The other two guard the cost.

**The attack.** An independent check found two ways round the check ([1120](1120-a-lowered-share-revived-a-version.md), [1121](1121-a-mirror-waited-out-a-rollback-unchecked.md)).
