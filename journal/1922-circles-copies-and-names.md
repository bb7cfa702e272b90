# 1922. Circles, copies and names

**The problem.** The rewritten parts were meant to have no circles of imports, no copies and plain names. We checked that with scripts.

**Circles.** One script followed every path in the code to the module that defines it. `transport` and `fleet` had no circles, and the core had four. In `servers` and `tasks` the cause was the same: one file held both a piece of state and its owner's methods for it, so the owner imported the file that imported it. That state now lies below both, and the core has none.
In `crates/frontend` we broke the circle in `dispatch`. Seventeen modules of `edge` are still in one, around the type `Edge`, and so are two of the proxy's.

**Copies and dead code.** Outside tests, no logic of six lines or more stands twice. Shorter matches are mostly signatures and lists of fields. A count of each public name's uses found none unused. Three dependencies were unused, and are gone. So the code cannot shrink much without losing features. The proxy's crate depends on neither the runtime nor ONNX Runtime.

**Names.** The two `Room`s are `Capacity` and `Headroom`, and one of two `Lag`s is `LoopLag`. `Deck` is `Subset`, `Chore` is `LinkAction`, `Occasion` is `PlanInputs`, `Stance` is `ParityMode`, and `Draft` is `Candidate`. A decoding job's `Place` is `QueuedJob`.

**Crates.** `procfs-core` now parses `statm` and `schedstat`. These stay our own:

- The few lines that read `status` for the HEIF sandbox, and `maps` for the seal. Both are guards, and we would not change their parsers just before a release.
- The peek at a first call's HPACK, for the reason in [1481](1481-the-frontends-path.md).
- Hex in a digest's name, a trace's parent and a PNG's text, which is a line or two of the standard library each.
