# Drills, and the audit for release 0.3

**Problem.** [The last audit](118-the-audit-again.md#the-audits) could not keep up with its own load, had one wrong check, and sent the same 2,000 images again and again. And this
release's promises do not fit in it. Strikes are promised over five minutes on ten servers, and a flipped bit gives wrong answers on purpose, which the audit must never allow.

## Choices

- **Drills beside the audit, and not more scenes in it.** Scenes run one after another, so twelve of five minutes would take an hour, and each would need an exemption from some check. A drill has
  a small fleet of its own and is mostly idle, so [all of them](../audit/promises.md#the-drills) run side by side. They use etcd and real processes, and are written from the documents.
- **A tap for each port.** One process had carried a sixth of all requests. Now sixteen share them, and the report gives the busiest one's share of a core. That was 3% at 1,000 queries a second. It has not yet carried the full load.
- **The damaged photo.** The check wanted `bad_input` from a frontend that had been frozen past the photo's deadline. Allowing `deadline` after any freeze would have been laxer, so the photo is now sent in two ways.
  With no `timeout`, `deadline` is allowed only if its door was frozen meanwhile. With one of 60 s, nothing but `bad_input` will do. `tests/test_audit.py` plants a breach of each.
- **New inputs with no album to hold them.** An image's number now also carries 48 random bits, which are stamped into twelve pixels, and the checker runs the model on every row. One request in fifty still repeats, since strikes act only on repeats.
- **The upgrade is from 0.2, with proxies running.** Everything for 0.1 and its bundle format is gone.

## What they found

All on four shared cores, with a model of 160 ms and a deadline of 300 ms. The first runs were of `2280581`, and those marked * of `ff789e6`.

| Drill | Seeds | Result |
|---|---|---|
| `crash`, `crash_backend`, `hang`, `stall_and_kill`, `gateway_error` | 1764999511; 37679699* for the first and fourth | Three servers at first and four more, at about 11, 32, 73 and 154 s, every time. |
| `heavy`, `crash_behind_a_proxy`* | 568672958, 1094810699 | The same. |
| `crash_loops`, `flaky`, `killed`, `frozen` | 1764999511 | All 2,000 inputs were answered. The last refusal was 31 s after the healing. |
| `resets` | 1764999511 | **Failed:** 8 of the last 3,412 queries were `quarantined`. See below. |
| | 37679699* | All were answered, and the last refusal was at 27 s. |
| `flipped_bit` | 495856236, 37679699* | Wrong answers ended 2.3 and 3.3 s after a flip at worst. |
| `touchy_backends`, `frozen_streams` | 495856236, 568672958 | No server left service. All 60 frozen messages were refused. |
| `want_of_room` | 495856236 | **Failed:** 6.7% were rebuilt in the worst five seconds, against a limit of 5%. The limit was charged when an answer came, so it let a burst in meanwhile. All 2,403 reconstructions were right. |
| `room_behind_a_proxy` | 495856236 | 515 outputs were collected, and none of 2,986 reconstructions was wrong or marked `exact`. |
| `flood`, of `f3a37e5` | 1365324142 | Every request had its response. But only 14 batches of 64 rows were answered, where the servers could have run about 230. |

**A good input was called `model_failed`** in the first short audit (seed 353226570). One backend was giving NaN just as a rollout retired the version, so one failure was taken as proof. [The tests that forbade this](190-the-changed-tests-of-0.3.md#the-one-that-excuses-the-system) had been removed.

**Strikes fall hardest on a popular input.** It has several queries in flight, so one reset of every link gives it three strikes at once, and 10 s of refusals everywhere. Under `resets`, `quarantined` was three quarters of all refusals. That keeps the promise, and is its price.

**An answer cleared strikes only at the frontend that saw it,** which the documents did not say. `ff789e6` changed that.

A run of every scene at a small size (`ff789e6`, seed 465125902) had 447,300 queries and 158 faults. One response from a proxy was 10 ms late, on cores that were full. Nothing else broke.

## After the mends

`d935308` asks a lone server twice, charges the limit as a job is sent, and strikes no input that has just been answered. Fifteen drills were then run once more, on `cb7628f` (seeds 1456409626 and 1190073687), and **all passed.**

- Six kinds of harm each cost three servers at first and four more.
- Under `resets`, 597 queries were `quarantined` where 6,095 had been. After any fault, the last such refusal came at 13 s.
- The worst five seconds had 3.9% rebuilt for want of room.

Another small run of every scene (seed 890013156) had 325,140 queries and 108 faults. It failed as the first did: one response from a proxy was 13 ms late, of which pauses explain 6.5.
Both times it was a proxy, as in [earlier audits](118-the-audit-again.md#the-systems), and only a quiet machine can say whose fault that is.

## Checks that were changed after they failed

| Check | Why it was wrong | Now |
|---|---|---|
| The last sweep of `resets` asked once, at 60 s | The eight refusals were of two popular inputs that had been answered for 50 s. At 59.6 s the machine stalled, and they got new strikes. That is a new fault. | The sweep begins at 50 s, and may ask again only until 60 s. So an input has less time than before. |
| `status` must name the fourth server with a flipped bit | It names three, and counts the rest. | Three are flipped. |
| A bare model's name may not be reused | `deploy` now takes a version from the file's folder, so the audit had deployed a new name. | It passes `--version`. |

## What we guessed wrong
We expected the limit on harm to give way to real timing, as the old one did. It held in all fifteen runs.
