# Where the CPU went since release 0.1

**Problem.** A query on `slice` took 18% more CPU than in release 0.1, and the aim was no more. **We did not win it back.**

## It is not heartbeats
On `slice` the two releases ask the same of the kernel, for each query:

| | frontend: sleeps | reads | writes | timers set | server: sleeps | writes | timers set |
|---|--:|--:|--:|--:|--:|--:|--:|
| Release 0.1 | 3.17 | 3.40 | 2.28 | 0.96 | 3.48 | 2.42 | 1.88 |
| `50571f3` | 3.19 | 3.37 | 2.27 | 0.94 | 3.58 | 2.40 | 1.85 |

Nor is it the parity model: ONNX Runtime had 3,402 samples then and 3,369 now. It is our own code, mostly in the frontend. The core went from about 11 us
a query to 25 (quarantine, measured times, routing), the edge gained 6, and the C library 5. The profile has 362 of our functions where it
had 254, and none takes 2%. Each is paid for in cache misses, as the process wakes up cold ([entry 42](042-where-a-query-spends-its-time.md)).

On `no-spares` there is a plainer cause as well: release 0.1 sent no parity there, and now a quarter more jobs run.

## What we tried
Two fleets of half of `slice` ran at once on the same six cores, which cancels the machine's drift. Frontend and server, in us a query:

| | unchanged | changed |
|---|--:|--:|
| Going back to release 0.1 | 286 + 392, 308 + 404 | 247 + 377, 264 + 394 |
| Code copied into huge pages | 279 + 390 | 331 + 426 |
| Huge pages for the heap | 236 + 351 | 233 + 351 |
| mimalloc | 303 + 418, 311 + 435 | 299 + 431, 309 + 446 |
| jemalloc | 290 + 416, 311 + 442 | 287 + 422, 310 + 449 |

Huge pages for the code were a wrong guess: we blamed address translation. Private copies of the code lost the cache that the processes had shared.

## What is left
- **Heartbeats that do not wake the frontend,** by a low-water mark on its sockets. By the profile it would save about 6%. We did not build it: urgent messages would need
  padding, and the short tail of a long one could wait for ever.
- **A profile-guided build** suits a flat, cold profile. Its profile would have to be remade as the code changes.
- `--gather-us 1000` still takes about a sixth off the frontend, for a millisecond of the deadline ([entry 48](048-fewer-wake-ups.md)).
