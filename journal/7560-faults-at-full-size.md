# 7560. Faults at 600 servers and 200 frontends

No fault had been tried on real nodes at that size. `benchmarks/full_size.py` starts them as processes on one machine, with three members of etcd, two small models and inputs that fail.

## The question
On 12 cores of a machine that was also compiling, all 800 nodes started in under two minutes and took about 40 GB. Before any fault, 21 of 9,400 queries were refused and none was wrong. The rollout then filled those cores, with over 1,200 runnable threads, and starved the client itself, so we stopped it. That left the question for a machine of 32 cores with nothing else on it: **does such a fleet get through each fault, and answer as well as before ten seconds later?**

## The answer
It does. These are single runs at `521d2efd`, without link-time optimisation, on a virtual machine of 32 cores and 64 GB. Servers have one lane. Each cell gives the sound queries that were refused, during the step and its next 10 s, and then in the 10 s after those. No answer was wrong, no node ended, and no lease expired but the killed servers'.

| Step | Took | Cores busy | 400 a second, 500 ms | 250 a second, 60 ms |
|---|--:|--:|--:|--:|
| Calm | 20 s | 18% to 22% | 0 of 11,579; 0 | 0 of 7,236; 0 |
| A rollout, held for 10 s | 22 to 25 s | 55% to 59% | 0 of 13,204; 0 | 67 of 7,782; 0 |
| 200 servers killed and replaced | 7 to 8 s | 77% to 79% | 1 of 6,898; 0 | 21 of 3,804; 0 |
| All of etcd down for 15 s | 16 to 17 s | 32% to 35% | 0 of 10,156; 0 | 0 of 6,258; 0 |
| A rollback | 3 s | 86% to 88% | 32 of 5,100; 0 | 152 of 3,080; 8 of 2,439 |

At 60 ms, all but 5 of the refusals named the frontend's own pause, its socket or the client, as 600 servers worked at once on the frontends' cores. The 8 after the rollback named the socket, and we did not trace them. etcd ended at 26 MB. A frontend took 0.006 cores when calm, and at most 0.05.

## Two runs that say nothing
At 800 a second and 60 ms, a fifth to over a quarter were refused as `deadline` from the rollout on, and that did not end. We did not record the causes. A second such run never finished its first step, with the Python client at 2.4 cores and up to 18% stolen. The client sends a request's head and body apart, so once it is behind it spends the deadline itself. That is our reading, and the run at 250 agrees with it, but we did not show it.

## What it does not show
Each frontend had one or two queries a second, where Kestrel has 600, so this tests the control plane and not the scheduler. The models take microseconds, and all traffic is on loopback.
