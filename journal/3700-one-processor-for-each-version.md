# 3700. One processor for each version

*The list of operators that two kinds of processor may share was replaced by [4150](4150-the-same-code-on-every-server.md).*

**The problem.** A smooth model that is steep only away from the probes gave exact answers 5.5e-3 apart on two processors, and could get a sound machine fenced. [3581](3581-a-model-that-is-steep-elsewhere.md) shows that no check at a load can end that. Models with steps had the same hole behind a gate that no probe opens, since their trace then shows nothing.

**The rule.** A server offers a version only if it does the same sums in the same order as the version's other servers. It has their vectors, or computes as if it had, or runs a graph in which the width changes no sum. The known answers still find faulty machines.

**Which processor?**

| Option | Why not, or why |
|---|---|
| That of the known answers | A fleet of AVX-512 that a laptop deployed would run as AVX2, and one of AVX2 that a newer machine deployed before it started would serve nothing. |
| Always AVX2 | Uniform AVX-512 fleets would take 1.06 to 1.24 times as long in floats. It is there as `--compute-as avx2`. |
| Always a precedent in the store | Every rollout would have every server list the reports, and a wipe could change the choice. |
| **The known answers' if they were recorded for the running servers, and otherwise a precedent** | Chosen. Rollouts in a running fleet write nothing more, and the rest uses what old versions had. |

The first server used to write its choice before it loaded, and a loser could offer its copy for a moment. Now it loads, keeps the copy from frontends, looks again for older servers, and offers it once the store holds the choice.

**An older server that joins later** stays out until `record-answers`. We could have moved the precedent to it. That changes a version's exact answers with no order, pauses every server whose bits change, and lets one old machine slow a whole fleet.

**Models that need no imitation.** A rule by vectors alone would keep AVX2 machines from EfficientNet-Lite2, which has the same bits on both. We considered hashing every tensor on the probes, but a gate hides those too. So a *plan* is read from the optimised graph: every operator must be on a list, and the sums of floats must be fused and laid out alike. [This script](3700-plans.py) tests it on random networks behind a gate.

| Pointwise convolutions trusted | Networks | Admitted, same bits | Kept out, other bits | Kept out, same bits | Admitted, other bits |
|---|--:|--:|--:|--:|--:|
| All | 120 | 71 | 40 | 0 | 9 |
| Of under 8 or at least 16 channels | 360 | 208 | 150 | 2 | 0 |

The first 120 are among the 360. Lite2 has one plan on both processors, in floats and in int8.

**Under load.** [This script](3700-fleets.py) runs the steep model on five servers of three kinds. Nine cold starts each gave one answer, on all five servers. Upgrades from 0.5, of versions that 0.5 and 0.3 had deployed, refused nothing and fenced nobody, and left one answer where 0.5 gave three. Going back refused nothing either.

**Wrong guesses.**

- We took every 1x1 convolution to add in one order. With 8 to 15 channels AVX-512 uses another kernel.
- The oldest registered server at first always decided. One that could not give the known answers then kept all the others out.
- We thought that a server which computes as AVX2 kept our kernels. They took the block of the real processor, gave other bits, and left the model to the runtime.

**Left.** The list of operators is evidence about one release of the runtime, and only its convolutions, pooling and products were tested at random. Servers with other libraries or threads, and Intel beside AMD, are still compared on the probes alone. A server that computes as AVX2 uses our AVX2 kernels, though the int8 ones for AVX-512 have the same bits. A version with a precedent cannot be loaded for the first time while the store is down. Real AVX2 and Arm machines, and a kernel that cannot trap `cpuid`, were not run.
