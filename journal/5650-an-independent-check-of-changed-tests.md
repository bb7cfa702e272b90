# 5650. An independent check of changed tests

We read every change to an existing test, the audit, the harness and the simulator's checker from `bcf0bbb2` to `732fdaba`, and the new tests that have a real clock. The Rust tests and the reproductions were only read. We found no new fault in the product.

## Weaker

| Test | What it no longer holds | Is that forced? |
|---|---|---|
| Every restore of etcd in `test_restores`, `test_catching_up`, `test_lost_stores`, `test_reloads`, `test_open_refusals`, `test_backups` and the audit. Two unit tests of `election.rs` are gone. | That a restore is noticed unasked. Each now says `sync --restored`, and asserts what it did. | Yes, by [5210](5210-a-restore-is-said.md). `test_ledger_homes` holds what happens until it is said. |
| The two tests of a disk from before or between restores | That plain `sync` mends it. They run the command that it advises. | Yes, likewise. |
| The restore that reuses its token | It was an expected failure, and passes because the restore is said while the nodes are frozen. | Yes. **With running nodes it is still a known issue, and has no expected failure.** A passing test holds that the command then fails. |
| `an_input_that_turns_harmful_…` | A fence after three crashes, and so an end to them. It now also holds that the server answers nothing. | Yes, by [5304](bugs/5304-three-resets-fenced-a-server.md). |
| `going_back_…_gives_way_to_no_canary` | That a start with no canary is refused. | Yes. A new test holds that it never ends on the withdrawn version. |
| `test_a_refused_row_is_never_a_guess` | The wording of its last refusal, which may now be "waited unread". It must still be a refusal. | Yes, since that refusal is documented. `test_overload_is_refused` has the wording. |
| `test_drift` | It sends 200 rows in a freeze, where it sent 1,000. Its freezes now always hit. | No, but the test was wrong: it waited for rows that a busy fleet refuses. |
| `test_groups_of_files_are_rebuilt_as_their_rows_would_be` | The checker need not see a reconstruction of a file. One is compared with that of rows, so a fault in both would pass here. | The old test repeated until it passed. Other tests compute rows' reconstructions again. |
| `test_any_server_joins_late_…` | That the first request after a link is answered. | The test was wrong, since a server offers its versions after the link. |
| `test_labels`, `test_zero_shot` | Two lists that are now refused, and a title with a capital. | The refusals are. **Mended:** the list of aircraft and that title had left the tests, and are back as refusals. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| The other freezes, and the four answers that wait in a stream | As strict or stricter. This replaces two rows of [5600](5600-an-independent-check-of-the-tests.md), which [5503](bugs/5503-tests-froze-a-server-at-random.md) has overtaken: the refused row, and files. |
| The core's `chaos`, `evidence` and harness | As strict, with the same seeds and limits. The flood must now tell all 300 inputs, and none through the store. |
| The quorum, the wire's versions, the simulator's checker | Stricter. Half is no quorum, every version is decoded, and a parity output cannot pass for the model's. |
| `test_upgrade`, `test_mixed_releases`, `test_lost_orders` | Stricter, since they also run with 0.6. |
| The expected failures in `test_successors` and of a rollback's memory | Stricter. They pass, and check the outcome. |
| The version that was served with saturation | It asserted the bug. It now asserts one answer through the upgrade, and the right one after `record-answers`. |
| The caches in `test_models` and `disks.rs`; `races.rs` | As strict. A cache has one bundle more, and each race starts from the same ledger. |
| `test_kernels`, `test_known_answers`, `test_train_folders`, `test_overload`, `test_fault_model` | As strict or stricter. |
| `named` and `from_its_tag` in the harness | Both mend a misreading. |

## Copies of reproductions

| Copy | Verdict |
|---|---|
| Three that restore etcd | They add `--restored`, with the same verdicts. The one on a spare etcd is stricter, since a refusal no longer passes. |
| Two of failing inputs among 200 frontends | The limits and traffic are the same, but the frontends have one core fewer, which may lower the load. A little weaker. |
| Weights of four bits | The same check on two other kinds of processor. It says nothing of AVX-VNNI, which the machine lacked. |

## Luck

The runs were three or four at a time on four cores of a busy machine.

| Test | Finding |
|---|---|
| The two new tests in `test_files`, and all of `test_relay_reading`, `test_rolling_updates`, `test_failing_inputs` and `test_lost_fences` | 8 runs of 8 each. |
| `test_a_resumed_run_takes_up_its_checkpoint_…` | 8 of 8. Its first run must choose to learn, by a stopwatch, as in some older tests. |
| The expected failure of a server that is cut off from `record-answers` | A refusal would make it pass. The old scores came for 24 s on end, so a slow machine does not. |
| Every user of `while_freezing` | Not mended. It has about 0.8 s to see that the rows have begun and to freeze their server, and does not try again. A longer stall of the test fails it. |
| `test_drift` | The likeliest of those to fail, since it has failed on a busy machine before. 3 of 3. |
| `test_an_upload_has_not_stalled_while_others_interrupt_it` | A stall of 3 s would fail it. |

We found no new test that asserts nothing.
