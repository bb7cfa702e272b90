# 3893. Timing a model as a server runs it

## The problem
`train`, `deploy`, `up` and `eval` timed a model on the runtime. For DINOv2 in int8 they reported 273 ms where a server took 45, and advised against int8. A parity model's budget was a multiple of the wrong time. The same holds, less starkly, for convolutional networks on the kernels.

## Options
| | Why not, or why |
|---|---|
| Python bindings for the kernels | A second way to build and ship them, and a second copy of the choice between kernels and runtime. |
| One factor from the runtime's time to the server's | Wrong for a parity model, which may be on either. |
| Always ask the executable | A network that is being sized has no bundle yet, and each question costs a load. |
| **Ask the executable if the kernels run the model** | Chosen. Models that stay on the runtime are timed as before. |

`train` writes a scratch bundle, and the executable loads it as a server would and times it in turns. `eval` uses the same code, and also runs its photos that way. Both take the lower quartile of CPU time, on a probe in place of a photo.

## What it costs, and what is left
- Each question is a load, with its comparison of bits: several seconds for ViT-B, and more with a parity model.
- `train` still scores photos on the runtime. That gives the same bits, in three to four times the time for a transformer.
- If only the parity model is on the kernels, `train` times it on the runtime, which is too cautious.
- The first version left the model's digest out of the scratch parity model. No test trained a parity model for a model on the kernels, so that failed until one did.
