# Were the last changed tests as strict?

**Problem.** [The earlier review](190-the-changed-tests-of-0.3.md) stopped at `cb7628f`, and could not judge [the audit's own changes](191-drills.md#checks-that-were-changed-after-they-failed).
Those, and every test change up to `4adabc0`, were read apart from the work that made them. Nothing was run. The first forms of the two drills were never committed, so they are judged by that entry's account.

**None excuses a wrong answer. Three were loosened after they failed, and one check of wording is looser.**

## Weaker

| Test | What was lost |
|---|---|
| `gate.rs`, refusals in overload | `57ccdef` gave stale requests one round in twelve where they had one in eight, and `f320334` then halved the floor, from 4,000 to 2,000. The rule was [chosen on purpose](161-overload.md), and late refusals are [documented](../docs/limits.md#overload). But the limit followed the code, and the share fell by only a third. The checks of answers and of recovery are unchanged. |
| The last sweep of `resets`, and of the four drills that share it | It is stricter in time, since it begins at 50 s. But an input has up to ten tries where it had one, so one that is refused now and then after the healing passes. It holds the promise as written. The failure behind it was also a real weakness, which `d935308` mended, so a single try could come back. |
| `flipped_bit` | Three servers get a flip where four did. The largest and the smallest bit are kept, and each is checked as before. The old check was wrong, but it could have kept four and asked `status` to count the fourth. |
| `advice.rs`, our own misses first | It now matches an ending that both remedies for a frontend share, so it no longer tells them apart. It is not a fault test. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| The damaged photo | As strict. Only that one request may be refused as `deadline`, and only if its door was frozen. A patient copy must get `bad_input` through any freeze, and a breach of each is planted. |
| `--version` for the bare model | As strict. Both deployments name version 1, so other weights again meet a name that is taken. |
| The tap | As strict. It takes the same times, and the records of all ports are read. Its share of a core is reported and has no limit. |
| `audit/timing.py` | Stricter. A photo's two extra seconds are now allowed only at a door of release 0.2. |
| `test_gone_clients.py` | Much stricter. The old check compared the size of a file that never grows, so it could not fail. The new one counts the jobs that ran, and goes through a proxy too. |
| `test_bench.py`, clients that are short of files | As strict, for a changed rule. Such a query now fails at once where it was sent late. The run must still pass its checker, some queries must be `broken`, and the endings must add up to what was offered. |
| `admission.rs`, a standing queue | It comes back from release 0.2, with shedding by the dispatch queue. Each case has its counterpart but "it was long ago", since that lag is counted in rounds and not in time. |
| `busy.rs`, a gamble on a long queue | The test was one commit old. It asks for `exact_only`, since a smaller job may rightly be sent where the query's own is not. |
| `lab/bench/tests/checker.rs` | Stricter. It keeps its three cases and adds one. |
| `test_audit.py`, `test_drills.py`, `test_live_page.py` | A planted `poison` became `model_failed`, since the first is gone. The rest are new tests, and a taller window for the screenshot. |

## What was done about it
The gate's floor is 4,000 again, and stale requests have one round in eight again. The last sweep has one try, a minute after the healing. `flipped_bit` has its fourth server back.
The same reading found a panic when a version was loaded again, a smaller job that could not answer and yet held up a re-send, and strikes that stayed news for ever. All three are mended, the first two with tests.
