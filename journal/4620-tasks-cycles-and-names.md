# 4620. Tasks, cycles and names

**The problem.** A reader could find the way between crates, and not inside `core/frontend/tasks` or `fleet/records`. Two files held most of a task's life, its words (`forgive`, `make_way`, `luck`) had to be learnt first, and the cycles of imports had grown since [1922](1922-circles-copies-and-names.md).

**No behaviour was to change.** The simulator is seeded, so we compared its JSON before and after the two steps in the core (the tasks and the cycles, together), and it was the same to the byte. The runs were `storm` under `auto` and `parm`, `rack-loss` under `plain`, `overload`, `batches`, `zones`, `night`, `photos-rack-loss`, `frontend-faults` behind a proxy (most cut to 8-30 s), and `sim-random --seed 1 --count 16 --queries 10000`. They have no harmful inputs or outside backends, for which we relied on the core's tests.

## One state for what a task waits for
`WaitingFor` already held the backlog and the renewal. We tried to add the other two waits on paper, and neither is a state of its own:

| Wait | Why it stays apart |
|---|---|
| A retry | Its timer runs beside the others. A task whose only server is a silent suspect sets it and then joins the backlog, and it also runs beside a job that may never end. Its two fields are now one `Retry`. |
| A copy's output | A task that awaits a renewal can be told to wait for a copy, and must still be refused by a new order. One enum would lose one of the two. |

Either merger would change which queries are asked for again, so it needs fault tests of its own. `Task` has 27 fields, now in five sections.

## A file for each step
| Was | Is |
|---|---|
| `hearing.rs`, `undecodable.rs`, `widening.rs` | `updates.rs` (outputs), `failures.rs` (no output) and `blame.rs` (what that says of an input) |
| `ending.rs` | `rebuilding.rs`, `retrying.rs` and `ending.rs` |
| Part of `backlog.rs` | `priorities.rs` |

The longest file went from 434 lines to about 360. The price is that `Tasks` has methods in 15 files, where it had 12. It is still one central type, since every step reads the table and the servers.

Earlier entries use the old names:

| Was | Is |
|---|---|
| `Why::{Begun, Precaution, TurnedAway}` | `Reason::{First, Hedge, Rejected}` |
| `Order::{ByDeadline, MakesWay, First}` | `Precedence::{Normal, Deferred, Boosted}` |
| `make_way`, `hurry`, `is_owed_a_turn` | `defer_if_slow`, `restore_priority`, `is_starved` |
| `collisions`, `forgive`, `allow_second_tries` | `rejections`, `allow_same_server`, `forget_rejections` |
| `must_retry`, `retry_at`, `owe_jobs` | `retry.is_forced`, `retry.at`, `force_retries` |
| `release`, `release_by`, `counted_on` | `rebuild_if_due`, `latest_rebuild`, `healthy_jobs` |
| `Ticket`, `luck`, `suffer` | `BacklogEntry`, `jitter`, `note_setback` |

## Cycles of imports
[The script](4620-cycles.py) follows each path through re-exports to the file that defines it. It lets a parent and its child use each other, and does not see calls of methods.

| | Cycles | Files in them | Largest |
|---|--:|--:|--:|
| Release 0.5 | 13 | 42 | 8 |
| `a6eaa934` | 22 | 60 | 8 |
| Now | 3 | 7 | 3 |

Nearly each had one cause: a small type or function lay in the file above the one that needed it. The eight files of `fleet/records` came apart with two changes. The checksum's file no longer holds the migration that walks the store, and a store's key signs any value, where it named `Epoch`.

Three remain. One in `plan/latency` ends if `Width` moves to `schedule.rs`. No move ends the other two. A `Bundle` holds its known answers, which are parsed and checked against that bundle. And `edge/http` upgrades a connection to `edge/relay`, whose requests go back through `edge/http`.

## Names and comments
In the files that changed since release 0.5, we renamed about 65 tests whose names leaned on the test above, and rewrote about 100 comments that began with "The same", "Likewise", "Those" or "That". Several had lost their neighbour and so said something else: `test_and_lines_that_differ_only_in_their_numbers` expects a refusal, and followed a test of acceptance. Files that have not changed since 0.5 still have such names.
