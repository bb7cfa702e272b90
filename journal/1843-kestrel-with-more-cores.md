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
