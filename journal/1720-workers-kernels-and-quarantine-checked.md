# 1720. Workers, kernels and the quarantine, checked

This check was made apart from the work that it checks. It had ten cores of a shared machine with AVX-512, so the AVX2 kernels were not run. *Stolen* is the share of those cores' time that the host took.

## The outside checker of the promises

| Commit | Seed | Stolen | Requests | P17, late refusals | P18, needless refusals |
|---|--:|--:|--:|--:|--:|
| `37339ca3` | 767812 | 29% | 473,143 | 25,544 | 10 |
| `c6740f00` | 203206 | 37% | 484,471 | 16,128 | 15 |

Both runs failed. No answer was wrong, late or lost in either, and no other promise was broken.

P18 had held in the runs before. All 25 were PNG photos, refused with 30 to 36 ms left for a model of 20 ms. A frontend refuses a photo that would leave the model less than its measured time and 2 ms. That rule is not new, and we suppose that the stolen time raised the measure. **We have not confirmed that on a quiet machine.** Most of those refusals say that the deadline has passed, which is untrue.

The scene `flipped_bit` failed in both, since it looks for weights only in the server's own process. We ran it once more with the bit flipped in the loaders and workers too, and all 30,837 exact rows were right.

## A wrong answer from the kernels

The planner ignored `channels_last` on the runtime's last reordering, which a network has if it transposes its features as Keras does. The head then read scrambled features. The two probes compared only the final output, so a head could hide that.
Of 30 such networks with a saturating softmax, two passed the probes, missed their known answers and never loaded. One that we built to hide it from the known answers too gave **wrong answers marked exact, under default settings.**

`c6740f00` leaves such a network to the runtime, and its test fails on `37339ca3`. `b65298ff` has each load compare the convolutions' own output.

We found no other fault in the planner's checks, by reading or by trial. The random networks varied in sides (1 to 900), windows, pads, strides, channels, heads, outputs and int8. Each got eight inputs, among them negative zeros, denormals and sparse images.

| Commit | Networks | On the kernels | With other bits, a crash or a failed load |
|---|--:|--:|--:|
| `a5137147` | 374 | 133 | 0 |
| `c6740f00` | 233, some of them the same | 142 | 0 |

With the checksum in `weights.rs` cut out, all four cases of the flipped-bit test fail, as they should.

## Workers and links

These ran on `37339ca3` with the planner's fix, on five servers and two frontends, without TLS. Every exact answer was compared with ONNX Runtime run directly, and none differed.

| Trial | Stolen | Requests | Result |
|---|--:|--:|---|
| JPEGs for EfficientNet-Lite2, alone and beside another model over gRPC, with short timeouts and clients that give up. Workers, loaders and servers were killed or frozen 168 times, and a rollout followed. | 0.4% | 7,365 | Each had a response unless its client gave up. Three came 50 to 121 ms late by the client's own clock, while a compiler shared the cores. Processes and descriptors returned to their first counts. |
| Two tenants send inputs that crash and hang the model. | 34% | 10,682 | A third tenant had all 4,459 answered. Each server was left with two or three zombies, as a loader reaps only before it forks. |
| An upgrade from 0.3.0 under JPEG load, and back. | 18% | 4,559 | All were exact, with a timeout of 5 s. |

## The tests that changed from `72367384` to `c6740f00`

These are weaker than what they replace. All but the last come from [the new quarantine](1640-quarantine-on-reports.md).

| Check | Before | After |
|---|---|---|
| Jobs that a hanging input costs, at first and later | 4 and 4 | 12 and 8, or 28 and 30 behind a backend |
| One request, or one tenant, cannot crash every backend | Several tests | None |
| Hangs from an input that hangs a canary | 3 | 6 |
| An answer ends a quarantine everywhere | From any frontend | Only from the one that began it |
| The wait of a good input that was on three lost backends | 10 s | 60 s |
| Equal rows that are answered together | 256 | 128 |
| A busy server does not put off a slow check | It never has a low priority | It is done within the tests' patience of 60 s |

`6b6b8f42` then brought checks of the quarantine back at their old limits, as tests that are expected to fail. We read only a part of it, and neither run includes it or `e3ed0599`.

The other changes are as strict or stricter, or went with the mechanism that they tested. That includes [the three earlier mends](1442-three-failures-of-the-suite.md). The hub's tests lost no assertion, and the canary's test has more turns in which to fail. The fence's test no longer sees a mended server that is only a last resort, and a new test in `gray.rs` covers its likely cause.

## The restored tests
A second reading of `6b6b8f42` found that its limits match the old ones, but that the simulator's workload has no kills, pauses or restarts, and that two end-to-end tests return only as tests of the core.
Four are not restored: the bound in `test_nor_do_their_mirrored_copies`, and the core's tests of a slow model's servers, of an input that turns harmful, and of repeats after a wait.
