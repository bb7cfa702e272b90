# 4150. The same code on every server

**The problem.** [3700](3700-one-processor-for-each-version.md) let two kinds of processor share a version if its operators were on a list, and the list rested on trials. [3980](3980-an-independent-check-of-0.6.md) found three wrong entries, one of them only by a guess. Two releases of ONNX Runtime were compared only on the probes, and so were processors with the same vectors and other lesser instruction sets.

**The rule.** A server offers a version only if it runs the same code on it as the version's other servers. That is the same runtime, C library and instruction sets, or our own kernels for the whole model, from the same plan. The list is deleted, and so are the probes' bits in a precedent.

| Option | Why not, or why |
|---|---|
| Mend the list | It cannot be shown to be complete, and holds for one release. |
| List only the operators that the standard defines to the bit | The runtime fuses them, and could approximate one. It would admit a transformer's head. |
| Run each operator alone on noise, at its real shape | No gate could hide a sum's order. It is still a trial: a sine has another path for large values, and two C libraries differ on rare inputs. |
| Store the runtime's library with the version | Whoever could write to the bundle store could then run code on every server. |
| The whole description of the platform, with maker and cache | Intel and AMD could never share a model on the runtime. |
| **Libraries and instruction sets, or our kernels** | Chosen. |

Two processors that run the same instructions differ only in the approximate ones, such as `rcpps`. A disassembly of release 1.32 has none of those, and none of the x87's functions. It takes `expf`, `powf` and 25 others from the C library, so that counts. Its own operators for attention size their blocks by the L2 cache, so that counts for a graph that is not all plain ONNX.

**The plan** is a hash of the operators that the kernels take, with their wiring and constants, each float layer's order of sums, and every table that the runtime supplied. We first meant to hash the packed program, which is shorter. That would change with every tuning of the kernels, and strand servers in the middle of an upgrade.
A model with a plan has no race against the runtime, since a server that lost one would run code that nobody had agreed to.

**What it costs.**

- An older server that joins late stays out of every model that enters the runtime, until `record-answers`. That now includes mobile networks in floats, and a processor that lacks only a lesser set, such as Zen 4 beside Zen 5. `--compute-as avx512` is new for that.
- In a mixed fleet such models are computed as the oldest server. Our kernels in int8 keep the real processor's instructions meanwhile, which a transformer's did not.
- A rolling update that changes ONNX Runtime or glibc stops at its first server, unless the operator [allows it](../docs/trust.md#changing-onnx-runtime). An upgrade from 0.5 does not, since nothing holds its servers.
- Recording a convolutional model in int8 opens the kernels once more.

**Tests.** Four tests had stopped showing that an older server can join late. Their successors do so for a model that the kernels run wholly, also on another release and for versions of 0.5 and 0.3, and for others with `--compute-as` or a tolerance. Two older checks asked for what the rule now forbids: that AVX2 joins a float network on AVX-512, and that no server imitates another for exact integer products. The second is now asked of a mixed fleet on our kernels, and of a newer fleet on the runtime.

**Left.** Our kernels are still held to the version's own runtime by a comparison at each load, on probes. `--inference-threads` can change the runtime's order, and is not part of the rule. The other release in the tests is the same library with another commit's name.
