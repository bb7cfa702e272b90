# 2624. Three errors by chance still quarantine an input

**Found by** the expected failure of [2431](2431-a-crashed-backend-was-an-outage.md), `test_a_good_input_that_meets_three_errors_by_chance_is_not_quarantined`.

**Cause.** A suspect's error beside sound controls counts as a crash, and one doubt and two crashes are a quarantine.

**The attempt.** The server reported such an error as a loss, which counts half. That test then passed, and so did twelve tests of harmful inputs. We then counted the workers that each of ten inputs killed, on five backends that say 500 to it.

| Sent | As it is | With the attempt |
|---|--:|--:|
| Every 0.3 s under `resend`, to one frontend or four | 3 each | 4 for eight, 3 for two |
| By one to five clients at once under `auto` | 4 or 5 | 4 or 5 |

**Not kept.** It only moves the bug to four errors, and it spends on every harmful input the one worker that is left for copies that race. Until an input is answered, one that is unlucky shows the same events as one that is harmful, so any limit on harm refuses some of the first. The controls of [2230](2230-an-error-counts-only-beside-a-control.md) make those a few in a million.
