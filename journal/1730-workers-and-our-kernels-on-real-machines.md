# 1730. Workers and our own kernels on real machines

## The questions
Since [the last such runs](1570-late-binding-and-kestrel-on-real-machines.md), models run in worker processes, quick models no longer run inline, strikes are gone, and Lite2 runs on our own kernels.
One machine has neither the cores nor the network to say what that does at full size. The questions and the order of the runs were written down before any machine was started.

**A. Do 120 servers of one lane hold 4,200 JPEGs a second on EfficientNet-Lite2, within 60 ms?** The goal is 0.5% missed. Seeds 17301 to 17303, each on this release and then on 0.3 (`7f21f53`).
If the fleet is over 95% busy, one more pair runs at 80% busy with a deadline of 2.5 inferences.

**B. What does `kestrel` miss?** The goals are 0.1%, a tenth of what 0.3 misses, and 99.7% good. Do worker processes cost anything there, and does the warm-up still quarantine good inputs? Seeds 21871 to 21873, in the same turns.

Both use the same machines: one for etcd and the checker, 30 of 6 cores for racks, and 15 of 8 for frontends. Pairs of A and B alternate. A series stops at its first failure, and every run is reported.
