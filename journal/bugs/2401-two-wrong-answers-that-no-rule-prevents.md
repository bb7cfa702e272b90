# 2401. A flipped bit, a rare fault, and an input whose failure is not yet known

**Found by** a review of the fault model. [2003](2003-spot-checks-were-too-few.md) had only argued that these cannot be mended. We built the only two rules that mend them, and kept neither. [The patch](../2401-every-answer-twice.patch) has both, and its `x` picks a rule by name.

## Every answer from two servers

An output left only once a second server had given the same, as in a dispute. The second job began either after the first or with it. It works: on three real servers, with bits flipped in one of them, 7 of 84 answers were wrong without the rule and none with it.

| Simulated, missed | `slice` | `busy` | `night` |
|---|--:|--:|--:|
| As it is | 0 | 0.004% | 0.009% |
| Twice, in turn | 96% | 98% | 2.0% |
| Twice, together | 9.1% | 93% | 1.6% |

Even on the idle fleet it misses over a hundred times as much, since a stall at either server now loses the query. So the rule trades a rare wrong answer for the purpose of the product.

**No cheaper rule exists for an arbitrary model.** Take two runs of the fleet that are alike, but that in one a bit of some job's result flips after its last check. A client would accept either value, so only another computation of that value can tell the runs apart. Kestrel's servers have 1.25 inferences for each query, so at least three answers in four have no second one. Checksums within an inference cover linear layers alone, and end before the last copy of the result. A fault on rare inputs is the same case until one of its inputs is run twice. More checks only shorten it ([2400](2400-full-servers-were-seldom-checked.md)).

## No reconstruction before the model has run the input

| Simulated, missed | `slice` | `busy` |
|---|--:|--:|
| As it is | 0 | 0.004% |
| With the rule | 0.16% | 0.26% |

It rebuilt nothing at all, and both miss the goal of 0.1%.

**No narrower rule exists.** A reconstruction is due only while no job of its query has ended. A model can fail on any one input and be as before on all others. The frontend has then seen the same events with that model as with the sound one, so it must refuse in both or rebuild in both. `exact_only` is that refusal, for clients who prefer it.

**Tests.** The two expected failures in `tests/test_fault_model.py`, and `known_issue_an_input_is_not_rebuilt_before_the_model_has_failed_on_it`.
