# 2601. A CPU answered an input that crashes backends

**Found by** the drills `crash_backend` and `crash_behind_a_proxy`, which [2431](2431-a-crashed-backend-was-an-outage.md) loosened to allow it. In 24 runs of the audit's scene, 9 got such an answer. It was right, but it proved nothing, and put off the verdict.

**Fix.** An input that was on two lost backends goes to a server whose last output came from its backend. If a CPU answers all the same, the query goes on to the next. With no such server left, or from its fourth server on, the CPU's answer is used, so there is no outage. The drills are strict again.

| Not taken | Why |
|---|---|
| From the first loss on | Every query in a backend that dies has one, and its rescue must not be slowed. |
| Each server declines the inputs that it lost | It does not know the members of a parity query. |

**What failed.** At first there was no limit. An independent test killed all of 24 backends, and such a query used up its ten tries and was refused.

**Tests.** `a_cpu_answers_in_the_end_though_many_backends_are_not_yet_known_to_be_down`, `an_input_that_was_on_two_lost_backends_is_judged_by_a_third_and_not_by_a_cpu` and the next in `lost_backends.rs`.

**Cost.** A good input that was on two lost backends, and has not been answered lately, loses one inference's time at up to three servers whose backends went down unknown to its frontend.
