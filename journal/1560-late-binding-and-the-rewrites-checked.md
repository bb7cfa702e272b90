# 1560. Late binding and the rewrites, checked

This was an independent check, which wrote none of the product's code. It had ten cores of a busy machine, at load averages of 14 to 38, and its parts ran beside each other. No failed check was repeated on the same build.
**It found that damage inside a HEIC or an AVIF was painted over, and a wrong word in `rollout start --help`.** Both were mended. No answer to a whole input was wrong.

## What was promised, and what happened

| Promise | What was done | Commit, seed | Result |
|---|---|---|---|
| Under late binding each query has one right response in time, and a patient or background one is not refused | Lite2 on three or four servers, three frontends and a proxy, with live, patient, low and background requests. Frontends were frozen, killed and drained. Servers were too, and were cut off. | `d3e7ccdc`, 31877; `c4b49037`, 55093; `30bf78b9`, 24680, with 4 ms added to each round trip | Of 17,608 requests through 110 faults, none was answered wrongly, twice or late, and none hung. One refusal was 11 ms late. No patient or background request was refused, but by a frontend that was starting and had no model yet. |
| A frozen or dead frontend holds no lane | One with 40 requests waiting was frozen for 0.3 to 4 s, and then killed, on that slow network. Between those, all servers were frozen. | `c4b49037` and `30bf78b9` | While it was frozen or dead, the other's 295 live queries were exact within 74 ms. No patient request was refused. |
| A fleet upgrades from `7f21f53`, and goes back | `benchmarks/upgrade.py` with Lite2 and photos, at only 40 a second and 400 ms | `c4b49037`, 4821 | All 2,983 were exact. |
| A flipped bit gives no wrong answer | Six flips in Lite2's weights, on a server of three lanes under load | `c4b49037`, 6204 | Each was noticed, and all 11,634 answers were right. |
| HTTP/1 works as clients use it | Pipelines of up to 20, chunks, trailers, `Expect`, gzip, long heads and half-closes, at a frontend and a proxy that were paused. Five ways of calling curl. | `a8dd45bc`, 5519 | All 23,074 responses were right and in order. |
| An order holds beside dead and cut-off nodes, on a store that `7f21f53` wrote | Nine rounds of `rollback` and `undeploy`, each with a frontend and two of four servers out | `a8dd45bc` and `d3e7ccdc`, 8231 | All succeeded, and no withdrawn version answered afterwards, in 41,910 requests. |
| Stored bundles keep their answers | JPEGs of many sizes, codings and orientations, beside `7f21f53` | `a8dd45bc`, 4417; `c4b49037`, 90127 | All 1,040 had the same pixels. Of 1,280 damaged ones, the two releases answered as many of each kind. |
| A recipe's pixels are Pillow's | The same files | The same | 518 of 519 were within two levels. A large CMYK file was off by five. |
| A damaged photo is refused | Text in place of the end of a HEIC or an AVIF, or 512 bytes of noise in it | The same | **78 of 80 were answered.** After [the mend](1441-damage-inside-a-heic.md) none of 80 was, and 1 of 40 with a flipped bit. |
| `?models=` gives what each model gives alone | Two to four models | The same | All 408 results were equal. |
| `tailcut tag` carries on | It was killed nine times, its frontends were killed, and its last line was torn | The same | Each of 6,002 files had one right line, both times. |

With two of four servers newly cut off from the store, a rollback took up to 27 s, and the old version answered for 20 to 24 s of those. `158961b0` did the same.

Two runs gave no verdict on answers, by our own mistakes. The first with Lite2 (seed 70411) compared photos with a reference that had not been cropped. The first with flips (seed 6203) ran out of time after nine, all of which were noticed.

## The outside checker

| Commit | Seed | Requests | Result |
|---|--:|--:|---|
| `d3e7ccdc` | 883449 | 731,760 | **Failed:** P17, 34,553 times, in overload, on waking and beside compressed bodies |
| `c4b49037` | 77523 | 630,279 | **Failed:** P17, 31,453 times. Also P49 and P50, once each. |

In the second, two frozen servers died of SIGHUP, about when the shell that had started the checker ended. A stopped `sleep` dies in the same way there, and a running one does not, so we blame that and not tailcut.
A run on `a8dd45bc` (seed 496464) was abandoned unjudged after two scenes, for a newer build.

## The review's reproductions

Of 113, on `d3e7ccdc` or `c4b49037`, **none shows its bug.** Twelve ran as mended copies, [as before](1320-the-new-designs-checked.md#the-reviews-reproductions). Five send checksums, four pass `--resize squeeze`, one passes `--no-known-answers`, and two have the earlier changes.
No verdict was loosened. Nobody else has read the copies, and they were not run on a commit that has the bugs.

## The changed tests

Six tests have gone by name since `158961b0`. Five have successors that check as much. The sixth was of the choice of a lane for a smaller job, which late binding replaced.
The audit's bad requests are stricter, as nearly all now have a patient twin. The hash in `test_its_pixels_never_change` did change, for reduced JPEGs under a recipe, which no release has.

Three new tests were eased before they first passed.
- The tests of zones have 1 ms between zones, as their workload does, and not the 4 ms that was tried first. So no test covers distant zones, where [they can miss more than a blind fleet](1502-zones.md).
- The test of `plan` with zones allows 5% missed and not 2%. It checks only the verdict's wording either way.
- The tests of gray servers check where queries go. We found none that checks that `status` calls such a server `slow`.

The simulator now counts a deadline from a request's arrival, which gives a frontend less time than before.

## Not tried

Late binding was not tried over gRPC or TLS, with tenants, with a slow model beside a hasty one, or during a rollout. Nor were zones, gray servers, cells, the chart, or a HEIC from a phone.
Reconstructions were computed again only by the outside checker, whose model is too quick to bind late. It was not run on `30bf78b9`.
