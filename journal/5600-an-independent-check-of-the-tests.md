# 5600. An independent check of the tests

We read the tests that changed since `db498c4a` up to `6bcbb606`, and those that were loosened before it. Repeats ran six to ten at a time on three cores of a machine with a load of 100 to 200. We found no new fault in the product.

## Tests that freeze the server which holds the job (`f0b52258`), and two later commits

| Test | Verdict | Runs |
|---|---|---|
| `test_a_refused_row_is_never_a_guess` | As strict, and no longer by chance. | 23 of 23 over HTTP |
| The other freezes in `test_stalls`, `test_traces`, `test_floor` and `test_outputs` | As strict or stricter. "Nothing is rebuilt" now always meets a lost job. | 5 to 8 each, with no failure |
| `test_the_counts_are_what_clients_were_told` | Stricter: two freezes that hit in place of three that might, and a reconstruction is required. | 8 of 8 |
| `test_a_frozen_server_costs_no_copy_of_a_new_input_its_answer` | **Still blind.** All five freezes could miss. It now freezes each holder, and then the others. | 24 of 24 |
| `test_drift` | **Failed 4 runs of 5** with five copies at once. It waited for all 1,000 rows to begin, and a busy fleet refuses some. It now sends 200 in a freeze, and waits for half. Its last step then had no reconstruction in one run of 6, which we did not trace, so that waits for one again, as it did in `db498c4a`. | 12 of 12, two at once |
| `test_groups_of_files_are_rebuilt_as_their_rows_would_be` | It has its first stalls and rate, and one run. It now says `--policy=coded`, since `auto` may choose copies. As strict about reconstructions. | 5 of 5 |
| `test_rollback_loads` (`72842ff8`) | Stricter than the expected failure that it replaced. Two cases fail on the earlier program, and the third was not run to its end there. | 15 of 15 |
| `test_a_cache_keeps_only_the_last_few_bundles` | As strict: an exact set, with the rollback's version added. | Read |
| `test_upgrade`, `test_mixed_releases` (`6bcbb606`) | Stricter: every case runs with 0.5 and 0.6. A missing program still fails unless `WITHOUT` names it. | Read |

## Other tests that could go by luck

| Test | Verdict |
|---|---|
| Those that freeze one server under `parm` and wait for a reconstruction (`test_albums`, `test_audit_log`, `test_blocked_logs`, `test_rollouts`, `test_security`, `test_true_refusals`) | Sound. Over 35 s of a freeze, 79% to 94% of requests in every 3 s had one, so it must come. `test_photos` and `test_uncompared` wait likewise. Five of them ran 4 times each. |
| Four tests of answers that wait behind another in a stream | Mended. They slept until a job had left and a server was linked, and now wait for both. 20 runs of 20 each. |
| `test_a_stopping_frontend_finishes_what_it_accepted` | Mended: it waits for the job, and not for a second. 20 of 20. |
| The two expected failures of `test_fault_model` | Mended: a failed wait passed for their bug. Both showed it in 12 runs of 12. |
| 25 other cases of expected failures with real processes or training | Each showed its bug in all of 2 to 4 runs. The remaining ones were only read. Three race a clock of 6 to 10 ms with far more work than fits in it. Four try several times and need only one hit: the flipped bit, the flood of probes, and two in `test_open_refusals`. |
| `test_the_first_job_after_a_rest_brings_the_probes_back`, `test_a_malformed_request_is_told_so_during_a_short_reload` | **Not mended.** They pass if one of three or four tries does, since they cannot see whether their premise held. |
| `test_queries_under_way_move_to_another_frontend` | **Not mended.** It sleeps 0.1 s for queries to be under way, so a busy machine could make it test less. |
| `test_a_flood_ends_no_server_and_costs_another_tenant_little` | **Read only.** It needs 99.9% of 4,000 answers within 500 ms, so it depends most on the machine. |

## Tests that had failed now and then

| Test | Finding |
|---|---|
| `test_workers_die_with_their_server_though_they_hang_or_are_frozen` | Failed 1 run of 20, for a new reason: a worker has its loader's name until it first runs, and the test expected one loader. `named` now goes by the parent, for every test. Then 22 of 22. The [slow death in the idle class](bugs/2901-an-idle-worker-is-slow-to-die.md) did not show, and is not mended. |
| `test_a_crowd_gets_a_response_each_and_costs_little_memory[proxy]` | 40 of 40. A connection takes 3.8 kB here, but 10.9 kB if all wait at once, against a limit of 10. The test now waits for the proxy's link, which brings the deadline. It could still fail where 87% are read within their 60 ms. |
| `test_a_request_has_not_stalled_while_its_door_was_paused` | 80 of 80. |
| `test_a_wrong_worker_takes_no_query_four_seconds_later` | 56 of 56. Its promise is one of time, so a long enough stall would fail it. |
| `test_a_small_query_does_not_wait_behind_a_medium_one` | Gone. Two of its successors, which count bytes and not time, passed 20 of 20. |
| `make audit` | Not run. |

## Tests that were loosened

| Test | Checked before | Now |
|---|---|---|
| A canary that fills the servers | 3340, 4523 | The strict case passes, unless a named request [shares a job](bugs/4522-a-shared-answer-excuses-a-slow-canary.md). A test of that showed it in its one run of 82 s, but needs a lucky moment and the judge's statistics. **So that bug has no expected failure.** |
| A canary that crashes its backend | 3340 | The strict case is an expected failure, which showed in 25 runs of 25. |
| Two more canary tests, the unit case of 499 in 500, and 4 rollouts in place of 24 | 3340, 3381 | Those verdicts stand. |
| The crashing input | 3381 | The strict case is `known_issue_copies_that_reach_several_frontends_at_once_share_their_servers`. |
| `test_files`, which repeated `bench` | No | Above. |
| An input that was just answered | 3980 | As strict. |
| The scheduler's three | 3980, 4523 | Restored in 4002. We read those changes, and agree. |
| Older processors that join late | 3980 | Back, where that was asked for or our kernels run the whole model. Otherwise the product keeps them out, and a test asserts that. |
| Strips of a photo | 3980 | Turning and padding are back. |
| Three tests of 0.3's commands | 3381 | **Restored** for 0.5 and 0.6, in `test_earlier_commands`. |
| The test of zones | 3381 | It still skips without namespaces, and `make test` prints why. |
| Jitter | 3381 | **Restored:** `test_jitter_adds_to_a_links_delay`. 20 of 20. |
| The damaged field in `models` | 3381 | Forced: known answers are now named in the model's record. Damage there is reported, as we saw by hand, and a unit test flips every bit under its checksum. |
| The excuse for a broken connection | 3381 | That verdict stands. |
| The audit's `walk_away` and `settle` (4502) | 4523 | Its narrowing is in the code. Weaker only while a paused canary is being judged. |
| The relay's, the mirror's, a job kept for longer, a photo's memory and the core's ticks | 4450, 4523 | Those verdicts stand. |
| A fleet's room to spare | 4450 | Its limits are 0.8 and 0.6 again. |
| `tune`'s version (4660) | 4660 | Made strict there. The changes to that check's own judge are not in this repository, and remain unread. |
| Bulk clients with short segments (4690) | No | The same requests, limits and assertions. It no longer covers a client on loopback that leaves its socket full, where the wait is the kernel's. Accepted. |
| The capacity search's 82.5 for 82.8 | No | As strict: an exact figure, from other first rates. |
| A proxy's handshakes | No | As strict: a broken link causes the second one, as a large request no longer does. |
| The kernels' tests, int8 from AVX2, the drill's advice and the demo's turns | No | Stricter. The other changes rename tests or follow a signature. |
