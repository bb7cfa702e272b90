# 4642. It did not compile for Arm

The release workflow has never run, and publishes only if its Arm jobs pass. We checked it by doing its steps here.

**`cargo check --target aarch64-unknown-linux-gnu` failed twice in the kernels.** Off x86, `with_vector!` has only an arm that never returns, so two values that took their types from it had none. Both now state their types. A stand-in vector for other processors would have kept the macro's bodies checked there, but is a whole implementation that nothing runs. CI now checks the build on an Arm runner. It warns of unused code in the kernels.

| Check | Result |
|---|---|
| A debug build for aarch64 | It links. Under QEMU, with ONNX Runtime's wheel for Arm, `eval` of the demo's bundle gave the accuracy and agreement of x86 on 2,000 images. |
| actionlint 1.7.12 with ShellCheck, and ShellCheck on the three scripts | No finding |
| The steps with `yq`, `helm lint` and `helm package` | They work, with yq 4.53 and Helm 4.2 |
| The packages of `requirements/demo.txt`, which `make image` installs | All have wheels for aarch64 |

`eval` first crashed under QEMU, and we suspected our code. A C program that only opens ONNX Runtime crashed too, as that library reads the host's `/proc/cpuinfo`. With an Arm machine's file in its place, both ran.

No fleet and no test has run on Arm. The manylinux container, the image's job and every step that publishes were only read.
