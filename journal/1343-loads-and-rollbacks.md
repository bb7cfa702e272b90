# 1343. Loads and rollbacks on busy servers

**The problem.** A load ran at the lowest priority for 20 s, and then all servers took their cores back from queries together. On a full server one step could starve for minutes, and so could a rollback.

**The changes.**
- A load does less. It makes one copy, times only the model and its slowest parity size, and times a slow one once. On one lane, Lite2 went from 4.4 s of CPU to 2.5, and ResNet-50 from 8.5 to 4.1.
- Fetching and hashing run at the lowest priority too.
- A server first sees whether an idle thread gets any time. If none does, it waits for a random turn and loads at the usual priority. A rollback does not wait.
- A load stays at the lowest priority for as long as it gets about a tenth of a core there.
- The replaced version stays in memory for ten minutes, and is not offered.

A thread cannot raise its own priority again without a privilege, so we look before a load and not during a step. A step can still starve if the server fills just after that look.
Turns from the store would be exact, but would cost two writes for each server, and a dead one would hold its turn until its lease ended.

**Figures,** by [this script](1343-rollouts.py), for ResNet-50 in floats on three or four one-core servers. Other work shared those cores, and moved a job between 94 and 156 ms.

| | Before | After |
|---|--:|--:|
| A rollback in overload, soon after the rollout | Over 150 s | 1.4, 1.6 s |
| The same after a restart, and an idle server's start and load | | 7.1 and 3.9 s; 20.5 and 7.3 s |
| A rollout at 80% busy | 57 s | 25, 23, 32 s |
| Missed in its worst five seconds | 83% | 53%, 55%, 57% |
| The same with no order | 16% | 6%, 22%, 1% |

**The goal of 0.5% in a rollout is not met,** and these cores were too crowded to say by how much. The misses came in bursts 3 s apart, which is the period of the self-checks.
A load leaves them no idle time, so they run at the usual priority, and servers that had started together ran them together. Each server now draws its own phase. Two later runs then missed 44% and 37% in their worst five seconds, beside 15% and 26% with no order, and still showed the bursts.
