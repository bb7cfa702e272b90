# The main job, the main number, and the shape

## The job

Answer Kestrel's queries while model servers stall and crash: 120,000 queries a second, 600 model
servers and 150 spares, 200 frontends, and 60 ms at the 99.9th percentile. Inference takes about
32 ms, which is the whole difficulty. By the time that an answer is plainly late, there is no time
to ask again.

## The number

**`missed`**: the share of queries with no answer by the deadline, refusals included. Kestrel needs
at most 0.1%, and we aim for 0.01%. Refusing cannot improve it. Guessing could, so **`good`** guards
it: the share answered in time with the label that the model itself gives.

## The options

From a rough event model made before any code (750 servers, each frozen 1% of the time):

| | missed | hardware |
|---|--:|--:|
| Blind routing | 1.08% | 1.25 |
| Load-aware routing | 0.34% | 1.25 |
| ... with hedging | 0.30% | 1.25 |
| ... with re-sends after 5 ms of silence | 0.07% | 1.25 |
| Parity as ParM published it | 0.08%, and 18% approximate | 1.25 |
| Parity, load-aware, held back, with re-sends | 0.0005% | 1.25 |
| Every query twice | 0.0013% | 2 |

Only the last two meet the aim, and the second of them costs 450 more servers.

## The shape, and why

- **A core without I/O.** The misses that we care about are one in 100,000. A minute on real
  processes shows three of them, under the machine's own noise. So every decision lives in state
  machines that are handed events and the time, and a simulator drives that same code. A design
  question then takes seconds to answer, and real runs confirm it.
- **Rust on a query's path, Python for training.** We keep 2.5 ms of the deadline for the way back.
  That leaves no room for a garbage collector.
- **Separate processes, real signals.** A fault that the system is told about tests nothing.
- **No coordinator on a query's path.** Frontends decide alone, from what their own traffic shows.
- **Bundles named by content.** Every job and output carries the digest, so "same version" is a
  comparison and not a belief.
- **A client is a value that is moved.** It enters the task table once and leaves it once, through
  one function. The compiler rules out a second answer, and the checkers look for a missing one.
