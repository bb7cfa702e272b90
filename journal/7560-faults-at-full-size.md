# 7560. Faults at 600 servers and 200 frontends

No fault had been tried on real nodes at that size. `benchmarks/full_size.py` starts them as processes on one machine, with three members of etcd, two small models and inputs that fail.

## The question
On 12 cores of a machine that was also compiling, all 800 nodes started in under two minutes and took about 40 GB. Before any fault, 21 of 9,400 queries were refused and none was wrong. The rollout then filled those cores, with over 1,200 runnable threads, and starved the client itself, so we stopped it. That left the question for a machine of 32 cores with nothing else on it: **does such a fleet get through each fault, and answer as well as before ten seconds later?**
