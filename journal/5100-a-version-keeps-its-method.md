# 5100. A version keeps its method until one order

**The problem.** Release 0.5 let sums saturate on AVX2, and release 0.6 [optimised some graphs twice](bugs/5101-a-graph-was-optimised-twice.md). Mending either changes a stored version's scores. 0.6 did so server by server ([3043](3043-versions-from-before-the-rule.md)), and one input had exact answers up to 4.2 apart during the upgrade. The old servers are then also the majority in a spot check.

| Option | Why not, or why |
|---|---|
| Upgraded servers are right at once | Two exact answers. That is the bug. |
| Upgraded servers refuse until `record-answers` | That command drops the old servers in the same moment, so the version runs on the few that are upgraded, or on none. |
| Name another digest in new answers, so that 0.6 cannot read them | By its code, a running server then fails at the fetch and goes on offering the copy that it has. |
| **Upgraded servers imitate the old release until `record-answers`** | Chosen. The wrong scores last until that order, and `status` asks for it. |

**Which method?** Binding answers name theirs, and 0.6's name none, so they are 0.6's. Answers of 0.5 cannot say, since either release may be serving them, and a version may have none. There the precedent says. One that 0.6 wrote is 0.6's. Otherwise the first upgraded server looks at the others: it saturates only if every server of 0.5 does. With no old server left, it was right at once, which [proved wrong](bugs/5151-an-absent-server-was-forgotten.md).

**New versions beside old servers.** Recording them by the old method would store wrong answers on purpose. Shutting 0.6 out of all of them would stop every rollout in a mixed fleet. So the recorder optimises the rewritten graph and the kernels' head again, and compares the operators. Only if they differ are the answers marked so that 0.6 refuses them. A trace that no machine has is not enough, since 0.6 skips the trace on the recorder's own platform, so the platform is marked too.

The same finding spares a pause: at `record-answers`, a server keeps serving a version that the second optimisation never changed.

**What it costs.** A version that an earlier release got wrong stays wrong until the order. One that saturates runs on ONNX Runtime meanwhile, since our kernels cannot. `deploy` plans a convolutional model with steps once more.

**Left.**
- If 0.5's servers of one model were of several kinds, upgraded ones give exact sums on the oldest kind. That may not be the kind that 0.5's frontends had chosen.
- Servers of 0.5 cannot be shut out of new answers. They get exact sums from the runtime's setting, but for the spellings that [3042](3042-no-sum-saturates.md) lists.
- 0.6 chose its kernels by a race, so its own servers could differ. Upgraded ones race too.
- A version that was recorded on a newer processor with no server running is not checked for 0.6's servers on AVX2. They are held to its probes and its trace, as before.

**Tests.** `test_optimised_once.py` upgrades a serving version from each release, for each of the four faults, and then gives the order.
