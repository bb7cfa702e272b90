# Were the changed fault tests as strict?

**Problem.** A fault test that fails must be met by mending the system. One that is itself wrong may be replaced by
one as strict. Many were changed after `bc3ff6e`, so each change was read against the old test, apart from the work that made it:

```sh
git diff -M bc3ff6e -- tests harness 'crates/*/tests/*'
```

Tests that vanished from inside the crates were found by name. Changes that only follow a type or a move are left out.

## As strict, or stricter

| Test | Change | Why it holds |
|---|---|---|
| `recovery.rs` | Expects the query's own version's output, not either | Stricter. |
| `a_slow_server_gets_only_probes_until_one_is_prompt` | Two slow jobs make a suspect, not one. Its probe follows an answer | The rule changed on purpose, and the test pins both counts. Still exactly one probe. |
| `a_server_that_fails_every_job_at_once…` | Also fails that server's probes | Same 1,000 exact answers, same recovery. |
| `a_query_that_fails_everywhere…` | Nine queries, ending as `model_failed` | The new reason is the mended behaviour. No server is suspected, as before. |
| `overload_and_an_empty_fleet_are_refused_at_admission` | Warms up first | A new frontend refusing on a guess was a bug, and has its own test. Same limits. |
| `reconstructions_stop_while_live_agreement_is_low` | Waits for the trial, and counts parity | It asserts more. |
| `tests/test_drift.py` | Two frozen servers for a refusal | With one it still forbids a reconstruction, and with two it makes the old assertion. |
| `parity_cost = 1` in the tests' fleets | | It keeps the timing that they had before parity had a cost. |
| The core harness's `warm_up` | Drops copies | It only teaches a service time. |
| `random_faults.rs` | Also through proxies, and with poison | The same 400 seeds and the same complaints. |
| `test_a_stranger_at_a_servers_address_is_sent_nothing` | The stranger offers the new wire version | Without that it would have passed for the wrong reason. |
| `large_bodies_leave_room_for_small_ones…` | Counts a body until its last slice is gone | Stricter. |
| `jobs_that_gave_up_cannot_pile_up_without_bound` | Replaced by `a_job_that_cannot_start_in_time_is_refused_and_freed` and `tests/test_gone_clients.py` | They ask that such a job be freed, where it asked only for a bound. |

## Not as strict

| Test | What was lost | Since |
|---|---|---|
| `test_a_frozen_server_gives_a_marked_reconstruction` | Four copies of one image became four images, with the same assertions. That dropped a case in which the system got worse: a new input now keeps to two servers, so one late freeze refused 28 of 144 rows in batches of eight copies, and none of 144 in batches of eight images (six servers, a 100 ms model, a 190 ms deadline, one run). A refusal breaks no promise. | The test runs in both forms again. 1ee7f99 mended the system and added a test, and the same trial then refused none. |
| `parity_is_shed_before_queries…` | Its half on a spent budget went with that budget, and `cover` must now come back to 0.99, not 1. | `redundancy_keeps_to_a_quarter_of_the_lanes…` holds the new budget, within 8%. |

Three more were first left as they were. Each was then run again with its old limits, apart from the work that changed it:

| Test | What was lost | Verdict | Now |
|---|---|---|---|
| `a_rare_refusal_is_asked_once_more_and_lasting_overload_is_not`, and its neighbour `frontends_that_keep_falling_silent…` | Second tries had to stop after 150 calls, where it was 100. The neighbour's wait grew from 20 to 30 ms, and its bound on moves fell. | Fault tests, loosened for no reason: the client passes with 100 calls and with 20 ms. | Both are restored, and the lower bound is kept. |
| `a_new_frontend_refuses_nothing_on_a_guess_at_the_models_speed` | Only queries' own jobs had to be patient, and not the redundant ones. | The old test was wrong to ask that of redundancy, which must stay out of queues. But the new one would have passed with no query sent, and did not show that an impatient job costs none. | All 64 own jobs must be patient. Every impatient job is turned away, and all 64 queries must still end exact. It passes. |
| The ring's `subsets_share_the_servers_evenly_and_span_racks` and `a_server_leaving_changes_each_subset_little` | 16 racks became 8, 4-5 users of a server 3-7, and 2 changes 5. | The limits were fitted to the new ring, **which does not meet the old ones** (below). But they describe a way of dealing, which [was replaced on purpose](073-dealing-the-ring-in-laps.md), and neither runs a query or a fault. What they stood for had no test. | `tests/frontend/subsets.rs` allows no lost query when any one rack freezes (50 fleets, 30 racks) or a server leaves (200 fleets). It passes. The ring's own limits are tightened to 4 changes, and 3 servers in a rack. |

Of Kestrel's 200 subsets, 59 span 16 racks and 12 span only 8. One rack holds up to 3 of a subset's 16 servers, where it held 1. Of 750 servers, 55 have
other than 4 or 5 frontends. Over 50 departures, 16% of the subsets changed by more than 2 servers, and none by more than 4.

One gap is no loosening: the core's harness answers spot checks by itself, so `recovery.rs` never gives one an odd ending.

## After `d761870`

The later changes were read in the same way, again apart from the work that made them, and so were the audit's ([118](118-the-audit-again.md)):

```sh
git diff -M d761870 -- tests harness audit '*/tests/*' '*tests.rs'
```

Tests inside the crates were compared by name. Renames and new tests are left out.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The audit stops a client's clock when its door is killed | Yes: it blamed a frontend for the client's own stall. | **No.** It stopped at the signal, and so would have missed [the first audit's first finding](060-the-audit.md#findings), a killed frontend that kept its clients waiting for 5 s. It now stops once the process has exited. A planted breach shows that, and passed unseen before. |
| The audit's tap | Yes, for the same reason. | Stricter in time: 5 ms where it was a second, and still the second from the first byte. But tritonclient's own TLS is no longer under load. |
| The poison's scene takes `quarantined` first, and allows a third crash | No. **The promise changed,** since the old one could be kept only by calling good inputs `poison`. | For the new promise, yes. Until the restart it allows two backends as before, and all that follows is new. But a poison now costs three crashes on two servers, where it cost two. |
| Five tests that expected `poison` with no trial, in `quarantine.rs` and `test_trust.py`, and `other_frontends_are_warned…` | Yes: backends that only hung or were busy together gave the same evidence, and got good photos banned. `a_lost_job_is_alone_only_if…` went with that rule. | While the victims stay down, yes: the same two servers, and `quarantined`. New cases still end in `poison`. **One limit rose:** a hang costs three inferences, where it cost two. That test pins one and two on exactly two servers. |
| The audit takes `quarantined` for any input | The reason is new. | Yes: it took `unavailable`, which this replaces, for any input too. |
| `an_input_that_was_on_two_servers_that_were_killed…` expects `Quarantined` | It pinned a reason that made a proxy spread the input. | Yes. Both may be retried, and the retry must still be answered at 300 ms. |
| `a_trial_tells_a_poison…` | It pinned a wait by turns, which did not keep suspects apart. | Yes. One crash and the same verdicts, and the trial must run alone. |
| `test_a_slow_backends_nan_needs_a_second` replaces `…has_contradicted_itself_is_not_believed` | It believed a slow backend's first word. | Stricter: no slow backend's word is enough, and no third is asked. `one_backend_that_is_not_sure…` has the case with no second. |
| `what_was_confirmed_survives_killing_all_of_etcd` runs on [another etcd](084-an-etcd-that-loses-writes.md), after it failed | Probably: its etcd has a known defect that loses such writes. But 2 failures in 520 against none in 826 could be chance. | Yes. The test is the same, and a failure on this etcd would be ours. |
| `after_an_outage_a_trial_does_not_wait_for_the_dead` waits a second | Yes: it demanded a trial while servers were dying, which is how the audit's good images were probably convicted. | It asks the same answer a second later, and forbids it sooner. But an input that kills whole servers now costs four restarts, and `however_often_an_input_is_sent…` counts only distinct servers, so it did not notice. |
| `a_call_that_took_long_to_decode…` is told the 15 ms | The receipt now carries it. | Yes, with the same times. |
| `a_late_response` clears the tap's times too | It would have planted nothing on a tapped request. | Yes. |
| `bench`, and so `tests/test_bench.py`, sends a new input with each query | No, but it was kinder than real traffic. | The limits are the same, and the traffic harder. `random_faults.rs` keeps its old schedules as they were, and adds 100. |
| `the_injected_delay_is_paid_and_can_be_slowed` | The delay left the server. | Yes, in two halves: `time_at_the_gate_counts_as_running`, and `lab/delay`'s own. |
| `buckets_are_within_a_thousandth` is gone, the demo's plot is counted by its long lines, and Compose gets its 32 ms from an override | They followed code that was replaced or moved. | No fault, limit or timing changed. |

The rest only tighten: no leeway for shrunken windows, no excused `poison` or `model_failed`, NaN under `parm`, a freeze that excuses only itself, and the two restored tests of the client.

**The ring, a second time.** Its two tests run no query and no fault, and pinned a design that was replaced on purpose. So their old limits need not come back.
But the new ones are **not as strict, and are no requirement**: 3 in a rack and 4 changes are just the worst that today's ring gives. Nor does `subsets.rs` make up for all of it.
It has 32 queries on 160 lanes, and the server that leaves is idle, so it cannot show what it costs a *busy* frontend to lose 3 of its 16 servers in place of one.
That takes a benchmark. `tailcut sim workloads/kestrel-bad-day.toml` loses two racks at peak, and on a build of about 72a388e it missed 0.0015% and 0.0016% (simulated, seeds 31701 and 31702),
and 0.013% at its worst frontend. So the cost is small, but no test guards it.
