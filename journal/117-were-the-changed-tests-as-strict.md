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
| The ring's `subsets_share_the_servers_evenly_and_span_racks` and `a_server_leaving_changes_each_subset_little` | 16 racks became 8, 4-5 users of a server 3-7, and 2 changes 5. | The limits were fitted to the new ring, **which does not meet the old ones** (below). But they describe a way of dealing, which [was replaced on purpose](73-dealing-the-ring-in-laps.md), and neither runs a query or a fault. What they stood for had no test. | `tests/frontend/subsets.rs` allows no lost query when any one rack freezes (50 fleets, 30 racks) or a server leaves (200 fleets). It passes. The ring's own limits are tightened to 4 changes, and 3 servers in a rack. |

Of Kestrel's 200 subsets, 59 span 16 racks and 12 span only 8. One rack holds up to 3 of a subset's 16 servers, where it held 1. Of 750 servers, 55 have
other than 4 or 5 frontends. Over 50 departures, 16% of the subsets changed by more than 2 servers, and none by more than 4.

One gap is no loosening: the core's harness answers spot checks by itself, so `recovery.rs` never gives one an odd ending.
