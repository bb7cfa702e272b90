# 750. The last changed tests, judged

A reader who wrote none of them compared every line of a test that was changed or removed since `a4e8159`.

| Test | Verdict |
|---|---|
| `test_a_report_that_came_back_from_a_backup_is_written_again` | As strict. Since [525](525-a-late-write-left-an-old-report.md) a renewal mends the old plant, so the old test proved nothing. The new one first shows that a renewal leaves its plant alone. |
| `test_a_canary_that_is_too_slow_for_its_clients_rolls_back` | Stricter. Its four cases are as they were, and four more reach a retrial. |
| `test_a_flood_of_hopeless_requests_does_not_condemn_a_canary` | Stricter. Its two cases are as they were, and a third pauses the frontend. |
| `test_a_crowd_and_three_tenants_bombs_take_under_half_a_gibibyte` | Stricter, though its photo is smaller. A real frontend refused the old one unread and peaked at 26 MiB, and decoded the new one at 83. The test now checks that its photo is decoded. |
| `test_a_flood_of_gzip_bombs_takes_few_of_a_proxys_threads_and_little_memory` | It came to accept 503 as well. That is an explicit refusal too, and its limits on threads and memory are unchanged. |
| `test_a_model_is_not_called_unknown_while_the_frontend_that_has_it_is_frozen` | Stricter than the expected failure that it was, which took anything but 404. It came to accept `overloaded`, which a proxy [may say after a pause](../../docs/api.md#after-a-pause) and clients retry. |
| The gate's `overload_leaves_most_of_the_best_rate_and_ends_with_the_load` | As strict. Two of its three cases are as they were. The third asked for 1.05 s of work in a second, which only late refusals could meet. Its replacement allows none, and asks for 93% of the answers that are then possible. |
| `test_a_child_does_not_wait_for_its_parents_call` | Stricter. `result` must still raise. `exception` must return that error, as a failed future's does. `wait` must end, and no callback may run. |
| `an_outvoted_server_that_comes_back_still_wrong_is_outvoted_on_its_first_answer`, removed | Its replacement in `probation.rs` allows no wrong answer, where it allowed one. |
| `test_deploy_refuses_a_folder_that_only_has_the_bundle_stores_name` | As strict. Its refill passes `--refill`, as users now must. |
| The tests of a binary secret, an empty mount point, nodes that are all cut off, a quiet frontend and bad requests to a canary | Each was moved or given more cases, and asks for as much or more. The secret with a plain name is still an expected failure. |
| The test of the most connections | We agree with [580](580-connections-held-what-nobody-counted.md). |

The rest only lost their mark of an expected failure, gained a field or a case, or moved a helper.
These verdicts come from reading, but for the photos. We did not take a fix out to see its test fail.
