# 2160. The changed tests, checked independently

Someone who wrote none of the changes read every test, harness and audit check that was changed or removed from `5ad347da` up to `305f17c6`. The verdicts come from reading. Only the int8 comparison and the two tests of fresh copies were run.

## Looser without good cause, and since restored

| Test | Change | Verdict |
|---|---|---|
| `the_serving_threads_of_idle_nodes_never_wake` | It excused the thread whose polling it had caught. | The thread now sleeps, and the excuse is gone. Its window slides, but asks for the same 1.5 s. |
| `test_our_int8_is_closer_than_the_runtimes_own` | It failed at its seed, and was given a sum over eight. | The old test is back, and the rounding was changed. |
| `test_no_thread_is_so_starved_…` | It allowed 60 s for a thread that may linger for 50 ms. | The old one raced. It now provokes such a thread, and looks once after 0.9 s. |
| Four tests of models that write to their weights | A fix took their fault away, and one then failed. | The fault is back, with its expected failure. |

## Still looser

| Test | Change | Verdict |
|---|---|---|
| `test_a_dispute_costs_no_server_of_an_earlier_release[0.4]` | Its wrong server is now of 0.4 too. | The old test was right. The first server to be upgraded is no longer compared. That case is back only as an expected failure. |
| Three tests of `train` with bare logits | They pass `--form logits`. | Refusing to guess was ordered, but the demo's classifier now needs the flag on unsorted photos. That has an expected failure. |
| Whole JPEGs with stray bytes or extra rows | They need no longer be answered. | This was ordered, since cut files look the same. More damage must be refused. |
| `test_a_pil_image_of_a_cameras_size_is_answered` | It allows a body of 32 MiB. | There is good cause: it had passed by lossy encoding. |
| `test_a_wrong_share_is_refused` | A share for a tenant with no token is only warned of. | There is good cause: a revoked token stopped frontends. The warning now has a test. |
| `an_input_that_turns_harmful_…` | Two sound servers may stay out until a vote. | It was ordered that a dispute stops answers. |
| `test_no_photo_takes_more_memory_…` | 36 megapixels are answered. | This was ordered. The bound is the same, but omits the child process that decodes them. |
| The rolling upgrade | It starts from 0.4, and no longer from 0.3. | That is the promised path. The other tests of 0.3 remain. |

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| Disputes, floors and rechecks | No server that is shown wrong may answer. | Stricter. The old ones asserted wrong answers. |
| Spot checks | They expect a fiftieth more work, and 70 wrong answers at most where there were 1,000. | Stricter on answers, at the ordered cost. |
| The audit's `deadline` at a proxy, unreachable servers, the relay, and errors in preloaded C | Excuses, gaps and a skip are gone. | Stricter, as are the expected failures that became plain tests. |
| `pairs_do_not_pile_up_for_ever`, and the key of a short token | They were removed. | They asserted bugs, and their successors are stricter. |
| A dead decoder's 400, the tap's 502, a backend's 500, a retry after a receipt, `tag`'s dangling link, and recipes | They expect the mended outcome. | As strict. The old ones asserted bugs. |
| `test_two_that_vanish_together_…` | The pair is now a majority. | As strict. The old case is in `tests/test_quorums.py`. |
| `Stream::settled` | Jobs take their true time. | As strict. No limit changed. |
| Checksums, `--mean`, digests and names in set-ups | They follow the new rules. | As strict. |

## Weak new tests

None asserts a wrong answer.

- `test_a_wrong_worker_takes_no_query_four_seconds_later` also passes if its fault never acts, or if every later query is refused.
- `test_a_pair_that_needs_the_store_answers_nothing_…` is of a race, and has passed without its fix.
- `test_a_door_has_all_of_its_code_in_memory_…` shows nothing if the temporary folder is in memory.
- `test_nothing_is_rebuilt_from_a_parity_model_…` needs 6 right labels of 10 from groups that timing forms, so it can fail by chance.

Two earlier losses are not restored. `test_nor_does_one_leave_a_busy_server` still runs under `resend`, and the three tests of a blamed tenant that `0e2cb806` deleted are not back under their names.

Two later changes were read separately, at `f8f280de`, and not by their authors. `servers_that_a_frontend_cannot_reach_cost_a_query_none_of_its_tries` now needs an answer within the query's deadline, where a prompt refusal would do. The harness's `Meddler` now changes every output, where it missed some. Neither is looser.
