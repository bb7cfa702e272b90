# 3161. A sampled backend gives its jobs back

**The problem.** [3160](3160-a-suspect-input-runs-on-the-cpu.md) rests on the CPU being as quick as the backend. With `--backend-sampling` it may be a hundred times slower, which is why anyone passes that flag. One crash would then make every query in the backend late, and each popular input among them would miss its deadline for five minutes. In release 0.5 one loss cost such an input nothing.

**The decision.** Such a server gives a lost job back at once, and it goes to another backend. Each is a *strike*. Three put the input on the CPU for a second, four for a minute and five for five minutes, and a backend's answer clears up to four. A query with three strikes gets a fourth job, on a CPU. Servers of 0.5 report their losses in the same way.

| Option | Why not |
|---|---|
| One rule for all servers | The cost above. |
| Keep the old blame for sampled backends | It keeps all of the code, and the refusals by chance. |
| Two strikes | By calculation, a backend that fails 5% of requests keeps an input of 30 queries a second on the CPU for a fifth of the time. With three it is 1%. |
| Let the frontend judge whether the CPU is fast enough | It learns that only by missing deadlines. |

## What the simulator found

An input hangs a sampled backend for a second, and is sent once a second to four frontends in turn, under seven policies on four fleets. It may cost four jobs, all in the first 7 s, and four more in five minutes.

| Design | Cases seen over the limit, of 56 | The worst |
|---|--:|---|
| Frontends take the most strikes that any has | 28 | Seven jobs in 7 s |
| They add up their strikes, and the third costs 2 s in place of 3 | 2 | Five in 1.2 s |
| An input with a strike has one job at a time, and early strikes are counted apart | 10 | The fourth at 7.0 s |
| The third costs 1 s | 0 | |

A job that has just been sent again does not yet hang, so no other frontend knows of it. That is why an input in doubt gets one job at a time.

**Adding up had a cost that no test showed.** When all backends pause, a popular input loses three jobs at every frontend, and their sum put it on the CPU for five minutes. So jobs that left before the input's first strike count three at most, however many frontends had them. `one_pause_at_many_frontends_keeps_an_input_from_sampled_backends_only_briefly` covers that.

**That cap let a fifth job through.** An independent check saw an input crash backends at 0.0, 0.0, 0.2, 1.0 and 3.0 s. Twelve more inputs did not repeat it. Our reading is that the fourth left another frontend before the first three were heard of, so that all four were early and counted three. The cap now holds only for hangs, for parity queries, and for an input that a backend has just answered. `a_new_inputs_four_crashes_count_in_full_though_their_reports_crossed` failed before that.

**Not tried:** a real accelerator, or any backend that is much quicker than the CPU. The real Tritons ran the demo's model.
