# Release 0.3 as a new user

**Problem.** Those who write a guide know what it leaves out. We followed the README and the guides at `c4701b8`, in a fresh clone and from the wheel in an empty
virtual environment. It had four cores of a very busy machine, and 18 for compiling, so no time here is a benchmark. `make test`, Docker, Kubernetes and outside backends were not part of this trial, and nor was training with PyTorch.

| Step | What happened |
|---|---|
| `make build` | 4 min 46 s, and 18 minutes of CPU |
| `make demo` | Plain serving missed 0.62%, re-sending 0.23% and parity 0.007%, with no violation |
| `make demo-photos` | Its page was up within 5 minutes |
| `make wheel`, and `pip install` | 20 MB, and 8 s with its dependencies |
| `tailcut demo`, from the wheel | 0.58%, 0.18% and none, in 69 s |
| `train`, on a pretrained EfficientNet-Lite0 and 400 photos, without PyTorch | Without `--mean` it stopped and gave the usual values. With them it took 2 min 15 s, and full groups agreed on 89% of 100 held-out photos. With `--serve int8` that was 71%. |
| `up`, `deploy`, a mirror, `promote`, `rollback` and a canary | All 511 uploads meanwhile got exact answers |
| An upgrade from `b62e2ee`, a rollout, and the way back for both, behind a proxy of each release | All 2,648 uploads got exact answers, and the same photo always had the same answer from one version |
| A newly trained bundle, half way through that upgrade | `deploy` named the nodes that were too old, and the rollout stopped by itself. Their own message calls the bundle damaged, which is 0.2's wording. |
| `undeploy`, and `pip uninstall` | What stayed was `runs/`, as the README says, the demo's chart and the survey's report, and an empty `share/tailcut` in the environment |
| `eval`, `plan`, `sim`, `survey --log`, `completions` | Each ran as written |

A script compared every flag and variable in the guides and in `deploy/` with `--help`, and followed every link to a file. It found none that is gone.

## What had tripped up a Triton user

| Then | Now |
|---|---|
| `deploy repo/photos` and `up --bundle model.onnx` failed for want of a manifest, and `repo/photos/2/model.onnx` became "version 1 of model" | Both work, and it is version 2 of `photos` |
| A wrong `--mean` used up the version's name, and nothing said what to do | It still does, and the error says to pass `--version 2.1`, which works |
| The wheel's `up` suggested a photo that was not there, and needed `--state` | Its `curl` works as printed, with no flags |
| The live page's labels overlapped when a rack was frozen | With a server and two racks frozen within 5 s, only the newest has a label, and nothing overlaps |

## What still tripped us

- **`--store runs/mine` for `runs/mine/store`.** `status` refused it, and `deploy` quietly made a second store there. It now says that no node uses it. Some 30 other
  slips in `rollout`, `configure`, `deploy` and `undeploy` were each refused with the reason, or were harmless.
- **`up --bundle model.onnx` for a model that takes floats** prints a `curl` that is refused, since nobody gave `--mean`. A note above it and the refusal both say so. We left it.
- **A rollout from 2 to 1 that is abandoned** ends with "rolled back 1 -> 2", which is true and takes a moment to read. We left it.
