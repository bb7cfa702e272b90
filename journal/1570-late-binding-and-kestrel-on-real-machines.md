# 1570. Late binding and Kestrel on real machines

## The questions
One machine cannot answer either, since it has neither the cores nor a real network. Both were written down, with the order of the runs, before any machine was started.

**A. Does [late binding](1440-late-binding.md) hold across real machines?** JPEGs and EfficientNet-Lite2, 4,200 a second on 120 servers of one lane, within 60 ms. Release 0.3 (`7f21f53`) had missed 17% to 25%, and the goal is 0.5%.
Seeds 15701 to 15703, each on this release and then on 0.3. If the fleet is over 95% busy, or the model takes over two thirds of the deadline, one more pair runs at 80% busy with a deadline of 2.5 inferences.

**B. What does `kestrel` miss?** Release 0.3 had missed 2.4% to 3.4%, the goal is 0.1%, and the [simulator](1500-gray-servers.md) predicts about 1.4%. Seeds 21871 to 21873, in the same turns.
