# 1843. Kestrel at full size, with more cores for the racks

## The questions
[The last runs](1842-kestrel-with-six-cores-a-rack.md) left two that one machine cannot answer, since it has neither the cores nor a real network. They and the order of the runs were written down before any machine was started.

**A. What does `kestrel` miss once its racks have room for worker processes?** The goals are 0.1%, a tenth of what 0.3 (`7f21f53`) misses, and 99.7% good. Seeds 21871 to 21873, each on this release and then on 0.3.
Workers still take about 1.5 times 0.3's CPU on so small a model, so each rack gets 8 cores where it had 6, under both releases.

**B. Do 120 servers of one lane hold 4,200 JPEGs a second on EfficientNet-Lite2, within 60 ms?** The goal is 0.5%. Seeds 18431 to 18433, in the same turns.
If the first pair shows that the load is over 95% of what the servers can do, the third runs at 80%, with a deadline of 2.5 inferences.

There is one machine for etcd and the checker, 30 for racks and 15 for frontends. Pairs of A and B alternate. The series stops if a run fails to start or end, and every run is reported.
Afterwards, one small machine has its power cut just after `deploy` has confirmed a version.

**C. What crosses zones when each has 40 servers, and what does a dark one cost?** We added this after the first pairs, when one machine had shown 2.9% crossing with seven servers a zone, which is all that it can hold.
After the series, B's fleet runs at 3,600 a second in three zones behind proxies: once with all well (seed 18434), and for 45 s with a zone paused for 15 s (18435).

## The results
[4701](4701-the-earlier-pages-for-many-machines.md#release-04-at-full-size) has the tables. All 14 runs ended, and none had a violation, a broken connection or a crash. They took 145 core-hours. Figures are missed %, and this release is `304df2e2`.

**A.** This release missed 1.1, 0.68 and 0.85, and `7f21f53` 4.8, 2.3 and 1.8. That is a fifth to a half, so every goal is missed. The clients' floor alone was 0.20 to 0.44.
Where a frontend's machine lost under a tenth of its CPU, both releases missed about 0.09. The whole gain is on machines that lost more.
The last set missed ten times as much. These machines lost half as much CPU and the racks were 50% busy in place of 79%, and we cannot say how much each gave. Release 0.3 gained five times with no change of code.

**B.** This release missed 1.3, 0.79 and 2.0, and `7f21f53` 1.8, 4.8 and 3.1, so the goal is missed. Its frontends lost more CPU in every pair, and at equal loss it missed a tenth to a third as much.
We do not know if that difference in stolen time is chance, or follows from how often each release wakes. A query took servers 17 ms of CPU, where the last machines took 28 ms a job, so all three pairs ran at the full rate.

**C.** 3.6% of rows crossed with all well, so small zones are not the only cause. Here the median machine lost 7% of its CPU, and each pause sends some calls and jobs abroad. We did not trace which.
The run with a dark zone missed 4.7, and one frontend's machine lost 43% of its CPU. It missed 3.5 before the zone went dark, and 8.8 meanwhile. Two thirds of all the misses were `socket` and `frontend_pause`,
so the frontends were short before the servers were.

**The power cut** came within 0.8 s of the confirmation, on one member of etcd 3.4.23. A file that we had written afterwards, as a control, was gone. The version was still there, its four files had their digests, and a server with an empty cache loaded it and answered.
As [before](1570-late-binding-and-kestrel-on-real-machines.md), that disk would not show a folder that was never synced.

**In the logs.** Servers logged a warning for each job that was cancelled inside our kernels, 5,881 in the five runs with photos. Frontends again logged 1,038 times that they withheld a reconstruction for a late audit log.
