# 4352. Installing without CUDA

**The problem.** `[hub,train]` took 5.4 GB, mostly CUDA, which tailcut's Python never uses. PyPI has no other PyTorch for Linux on x86, and a wheel's metadata cannot name another index.

| Option | Size | Tried |
|---|--:|---|
| The new extra `tune`, with no PyTorch | 0.4 GB | It quantised ResNet-18 and derived its parity model. |
| conda-forge's `pytorch-cpu`, and then `[hub,train]` | 2.3 GB with Python | It exported and deployed ResNet-18, with no NVIDIA package. |
| PyTorch's own index: `--extra-index-url`, or `make TORCH=cpu` | | No. We could not reach that index. |

The guide and the hint for a missing extra now name that index. `make` does not use it by default, and nor does a `[tool.uv.sources]`, since either would fail wherever only a mirror of PyPI can be reached. So **a bare `pip install 'WHEEL[train]'` still brings CUDA.**

`deploy/check-install` installs with pip in a new environment outside the checkout, starts a fleet and tags a photo. The wheel (33 MB) did that with Lite2 and a photo from ImageNet in 24 s. So did a local git URL, built in cargo's `dev` profile to spare CPU. The release workflow runs the same script. It passes actionlint 1.7.12, without shellcheck, and has never run.
