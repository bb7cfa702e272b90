# Memory that was freed, and not given back

## The problem

In the first 30-minute soak the median server went from 49.2 to 54.8 MB, a step with each rollout.
At that rate, one that is never restarted passes its 80 MB after some thirty new versions.

## Finding it

One run each, on an idle fleet of five, watching a server's anonymous memory.

| trial | result |
|---|---|
| 20 quick rollouts between two versions | Level at 15 MB. This misled us: an old version lingers for a minute, so none was ever unloaded. |
| 100 rollouts to new versions, one every 2 to 3 s | 46 MB once unloading kept pace with loading, and 78 MB by the hundredth. |
| The same with one malloc arena, as we suspected the loading threads' arenas | 44 MB, then 71 MB. Not the cause. |
| Calling `malloc_trim` in such a server, from a debugger | From 75 to 56 MB, with a few dozen versions still lingering. |

So nothing leaked. glibc was keeping the pages that an unloaded model leaves between live ones.

## The choice

A server calls `malloc_trim` after it has freed a model, off the serving thread. Another allocator
would not see ONNX Runtime's allocations unless it replaced the C library's, and a low threshold for
`mmap` would tax every photo; we tried neither. In the next soak the median
server went from 47.6 to 51.5 MB, with half of that in the first round.
