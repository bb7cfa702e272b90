# 3041. Computing as an older processor

**The problem.** Under [3040](3040-one-arithmetic-for-each-version.md) a server with other bits stays out. A model deployed from an AVX2 laptop could then have no server in an AVX-512 fleet, and a mixed fleet could use only one of its kinds. A newer processor can run the older kernels, but ONNX Runtime 1.32 has no setting or variable that chooses them.

| Option | Why not, or why |
|---|---|
| Refuse, and have the user place the model | A move to newer machines would change scores or stop the model. |
| Always record and serve as AVX2 | Fleets of AVX-512 alone would take 1.2 to 2.2 times as long for nothing. |
| Ship a second build of the runtime | We use the user's wheel, and could not follow its versions. |
| Patch the library's `cpuid` instructions | They cannot be found reliably without disassembling it. |
| **Have Linux trap `cpuid` in the process that loads the model** | Chosen. The tests had done it since 1220. A handler of 25 lines hides the sets that the recorder lacked, and workers inherit it. |

A server imitates only after its own bits have failed, and `status` then says so. `deploy` records as the sets that the registered servers share, so a mixed fleet serves on all of its machines, and a uniform one pays nothing.

**Changing the answers.** Running servers used to ignore new answers, which would now put two arithmetics side by side. They load the version again. One whose present copy already gives the new answers serves meanwhile, and any other stops first, since a spot check between the two would fence a sound machine. For the same reason a second `deploy` keeps the answers of a version that is loaded, and `record-answers` is the order that changes them.

**Left.** Where the kernel cannot trap `cpuid`, and on Arm, such a server refuses the version and says why. That path was not run. The handler does not hide features from the C library, which reads them earlier.
