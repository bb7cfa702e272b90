# Keeping the version promise on someone else's server

*When a backend is probed and taken out of service was replaced by [150](150-a-server-judges-itself.md).*

*This entry's `benchmarks/backend.py` is in commit `bdabc1f`.*

**Problem.** An exact answer must match its version run directly. The Open Inference Protocol
names a model and says nothing of its weights, and both Triton and MLServer will reload a name.

| Option | |
|---|---|
| Trust the name and version in each response | Free, and we do check it. It misses the likeliest mistake: the wrong file under the right name. |
| Names made from the digest | The default. A convention, not a proof. |
| Upload the verified bytes ourselves | Strongest, but only Triton takes files over its API. Kept as `--backend-upload`, which also makes rollouts work unaided. |
| **Probe: compare its scores with the bundle's own** | Works on any backend, and on converted engines. Always on. |
| Check every answer | Would need the compute that the backend is there to provide. |

Probes are seeded stripes of eight widths. They run at load, then one for each model every second,
which is two inferences a second for each loaded version.

## What the probes notice

Each weight of the demo model was multiplied by a random factor near 1, and the result put in
MLServer under the right name. Three runs of `benchmarks/backend.py`, at the default tolerance:

| Weights moved by | Noticed | Labels changed, of 2,000 |
|--:|---|--:|
| 0.001% | no | 0, 0, 0 |
| 0.01% | no | 0, 1, 0 |
| 0.1% | yes | 1, 1, 2 |
| 1% | yes | 17, 9, 12 |

What remains is the second between a swap and the next probe. docs/backends.md says so.

## What it costs, and a backend that freezes

The same runs, on cores shared with compilers. The median round trip of one query, from the Python
client: embedded 0.40-0.49 ms, Triton 1.17-1.49 ms, MLServer 1.92-2.29 ms.

A frozen backend is harder than a frozen server, because the server goes on sending pulses. Six
servers of 32 ms, each with its own Triton, one of which freezes for 200 ms every second; 6,000 queries:

| | missed | reconstructed |
|---|--:|--:|
| `plain` | 2.03%, 1.20%, 0.90% | 0 |
| `auto` | 1.42%, 0.03%, 0 | 39, 42, 40 |

The first run is bad for both. Its queries also came late, so we suspect the crowded machine, but
did not prove it. We did not build a way for a server to withhold pulses while its backend is
silent: a backend that works is silent too.

## What failed

- Triton's Python backend, given NumPy 2, returns empty tensors with status 200. The probes refused
  it, which was their first catch. It takes its packages from the first Python on `PATH`, and
  ignores `PYTHONPATH`.
- Any error in loading stops a rollout for the whole fleet. So a backend that does not answer is
  waited for, and only one that answers wrongly is an error.
