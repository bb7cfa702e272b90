# 907. Redundancy does harm on small servers that slow as they fill

**How it showed.** [Two fresh seeds](767-fresh-seeds-again.md) missed more than `plain` for about 15 s. In both, the load rises sixfold on servers that slow as they fill.
We played each schedule with 16 seeds. The spells come with no faults too, so they are no failure to recover.

| Share missed, with faults | The first 10 s | 30 to 40 s after |
|---|--:|--:|
| 7700675, `hedge` | 10.6% | 0.1% |
| 7700675, `auto` | 3.6% | 2.8% |
| 7700675, `plain` or `resend` | 0.2% | 0.2% |
| 7601588, `coded` | 20.6% | 11.6% |
| 7601588, `plain` | 13.6% | 14.2% |

**The cause.** In 7700675, servers of two lanes misjudge how much they slow as they fill. When we had them report the true figure, every policy missed 0.2% from the start.
That changed nothing for `coded` in 7601588, where each server has one lane. Its cause was not found.

**The fix.** **None.** A tenth of the damping in that estimate helped `hedge` a little, and `auto` hardly at all. For `coded` we tried a smaller saved budget, and shorter memories of what was spent and of what found no room. None helped.

**The test.** The three `known_issue_` tests in `lab/sim/tests/random_faults.rs` are expected to fail.
