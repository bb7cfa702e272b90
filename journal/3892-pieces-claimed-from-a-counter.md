# 3892. Pieces claimed from a counter

## The problem
Our kernels had one thread. With `--inference-threads` a transformer in int8 would have gone to the runtime, which takes three to four times as long for it. And a server could not lend a lane to a late job.

## The design
A run is a list of phases, each of independent pieces of under a millisecond. Threads claim the next piece from one counter. No sum crosses two pieces, so the bits cannot depend on who did what.

| Option | Why not, or why |
|---|---|
| A fixed share for each thread, and a barrier | The number of threads could not change during a run. |
| Claim a piece, and then wait for the phase before it | One atomic addition, but a thread that waits holds a piece, so it can neither leave nor freeze harmlessly. |
| **Wait, and then claim by compare-and-swap** | Chosen. |
| rayon | Its pool does not survive a fork, and a thread cannot be called back. |

Whoever runs a model supplies the threads, as a `Crew`. The plain one starts them for each run. A thread that waits spins, and after 1,024 turns also yields.

## Limits
A thread that freezes inside a piece stalls the job. DINOv2-small has only four or six pieces in its long phases, so it cannot use more than six threads well.
