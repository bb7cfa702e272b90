# Hostile neighbours

*This entry's `crates/bundle/examples/hostile_input.rs` and `benchmarks/float_bundle.py` are in commit `bdabc1f`.*

**Problem.** Coding makes one client's answer depend on another's input. We expected the danger to
be wild values, and clamping to be the cure.

## How far one member can go
`crates/bundle/examples/hostile_input.rs`, on Fashion-MNIST's test set, k=4. The attacker paints
random squares for 4,000 steps, keeping those that steer the others' reconstructions to a chosen
class. Each run has a fresh seed and class, and 2,000 victims that the search never saw. Float rows
use `benchmarks/float_bundle.py`.

| Code | Hostile member | Runs | Agreement | Given the class | Wrong at confidence 0.9+ |
|---|---|--:|--:|--:|--:|
| `tile` | none | 3 | 80-83% | 10% | 4-5% |
| `tile` | noise | 3 | 55-69% | 0-7% | 8-20% |
| `tile` | searched, 0 to 255 | 3 | 10-14% | 97-99% | 82-88% |
| `parity` | none | 3 | 95% | 10% | 1% |
| `parity` | noise | 3 | 96% | 10-11% | 1% |
| `parity` | searched, 0 to 255 | 6 | 72-85% | 21-33% | 1-3% |
| `parity` | searched, -1 to 256 | 3 | 69-77% | 32-36% | 3-4% |
| `parity` | searched, -16 to 271 | 3 | 70-77% | 27-35% | 2% |
| `parity` | noise, ±2,048 | 3 | 80-85% | 7-10% | 4% |
| `parity` | searched, ±2,048 | 3 | 67-69% | 36-37% | 3% |
| `parity` | searched, ±1,000,000 | 3 | 64-71% | 38-41% | 3% |

**We guessed wrong.** With `tile`, a perfectly valid image owns its group, and there is nothing to
clamp. What bounds the harm is the decoder: `parity` subtracts probabilities, so a member weighs at
most 1, and a million does no more than two thousand.

The range matters a little. The encoder clamps floats and the model does not, so the decoder takes
away an output that the parity never held: mere noise cost 10-15 points. A request outside -16 to
271 now gets an exact answer outside any group. (With several channels, the most lenient one's
normalisation sets the range.) The first runs made that margin look costly, and more showed that
runs differ more among themselves than margins do.

## What a response leaks
Nearest-neighbour guesses of a neighbour's label, from the attacker's own reconstruction. Chance is 10%.

| Attacker's seats of 4 | `tile` | `parity` |
|---|--:|--:|
| 1 | 12-15% | 19-21% |
| 3 | 37-39% | 32-36% |

So only separation keeps the promise that no response reveals another's input: **a group holds one
tenant**, and so does live agreement. Two smaller leaks went too. `group` ended in a counter of all
the frontend's jobs, and is now a keyed hash of it. With tokens on, `/metrics` leaves the clients' port.

## What tenants cost (simulated)
`slice.toml` (600 queries a second at each frontend), seeds 31-33, at 0aca616. The simulator has no
tenants, so for this we patched `take_request` to draw one at random.

| Equal tenants | Missed, three runs | Work |
|--:|---|--:|
| 1 | 0.0010%, 0, 0.0010% | 1.25 |
| 2 | 0.0007%, 0.0003%, 0 | 1.27 |
| 4 | 0.0007%, 0.0003%, 0.0003% | 1.33 |
| 8 | 0.042%, 0.035%, 0.039% | 1.38 |
| 32 | 0.065%, 0.073%, 0.059% | 1.38 |

Groups that do not fill cost more, until servers are too full to cover every query. Here the cliff
is between 150 and 75 queries a second for each tenant at each frontend. With many tenants, route
each to few frontends. A tenant for each end user is not workable.

Service time and the budget stay shared, so we tried to skew them. A second tenant added 10% more
queries, with deadlines of 2, 10, 35, 42, 60 or 60,000 ms, or with `exact_only`. The first tenant
missed 0 to 0.0014% in all 21 runs, as it does alone. Service time is learned from servers' answers,
less queueing, so a deadline does not enter it. A model whose time depends on its input would be
another matter, and so is a plain flood.
