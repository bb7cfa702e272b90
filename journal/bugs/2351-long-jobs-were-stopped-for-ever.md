# 2351. Long jobs were stopped for ever

**How it showed.** An independent test of the core at 5ad347da found that a quick model starved a slow one. After [2154](2154-stopped-and-refused-jobs.md), a slow batch still took five times as long, and simulated jobs of 2 s missed four times in five.

**The cause.** We logged each job that stopped a long one. A stopped job was granted the same lane again at once, and the next query stopped it 3 ms later. So no lane was ever free, and frontends had to tell the youngest job from the others by reports that were a round trip old. About one query in a hundred went to the wrong server, which is enough to let no job of seconds end.

**The fix.** A server that has stopped a job for a query 16 times as short keeps its last lane from such jobs, for the time of one. Quick queries then gather on a lane that is really free.

| Simulated, three lanes | Jobs of 2 s missed | Quick queries missed beside live jobs of 0.1 s |
|---|--:|--:|
| Before | 80% | 0.51% |
| A query waits longer at the only server where it wastes nothing | 80% | 0.56% |
| The lane is kept for a quarter of a job | 3% | 0.14% |
| **The lane is kept for a whole job** | 0 | 0.13% |

At first the lane was kept from all jobs that yield. Patient queries that had stopped background work then missed 17%, so it is kept only from the stopped job's priority and below.

On three real servers, a batch that takes 0.7 s alone took 2.1 s beside 300 quick queries a second. With one lane in three kept, 1.05 s would be the least.

**The cost.** Such work loses that lane for one job's time, even if no other query comes. Background work on the live model is unaffected.

**What is left.** Two frontends can still give the last two lanes to live slow jobs at once. Only a server could settle that, and none knows that its lane is the fleet's last. `known_issue_two_frontends_do_not_take_the_last_two_lanes_at_once` is expected to fail.

**The test.** `nor_do_they_keep_jobs_of_seconds_from_ending`, which was an expected failure.
