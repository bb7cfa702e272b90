# Were the tests that changed just before the release as strict?

**Problem.** [The last review](192-the-last-changed-tests.md) ended before `bdabc1f`. Every test that changed from there to `2d8c9c2` was read apart from the work that changed it, inline Rust tests included.
Nothing in `audit/`, in the checker's rules or in the simulator's random faults changed.

**None excuses a wrong answer. One was loosened without cause, and one could pass without testing anything.**

## Put right
| Test | |
|---|---|
| `test_a_stem_in_int8_reads_the_pixels_own_bytes` | `d9bccee` had it quantise anew for each size of tile that it checks. But training quantises on one size and serves them all, as the test first did. **That form is back, and it failed when it was restored.** Quantised at 80 pixels, the network with a stem is off by 0.8% of its range at 80 and by 10.3% at 50, where the limit is 3%. Without a stem it is off by 1.1% and 1.4%. The test's stem has learned nothing, and a bundle's agreement is measured for each size after quantising, so no published figure is overstated by this. |
| `a_jobs_first_heartbeat_has_a_round_trip_longer_than_the_others` | `2d8c9c2` replaced a test of a rule that had been [taken back](145-a-slow-network.md). The new equation also held if both queries simply ran out of time. It now asks that the job was sent again, and passes. |

## Changed with cause, but covering less
| Test | |
|---|---|
| `test_the_model_keeps_its_share_of_the_deadline` | It sends `exact_only`, since any other photo may now have a smaller job. No test sends a photo that gets one that way. |
| `test_the_counts_are_what_clients_were_told` | Its late request has two rows where it had three. A larger one is no longer parsed [after its deadline](163-late-at-the-proxies.md#two-more-holes), and counts once, as the documents say. No test checks that count. |
| `models_that_do_not_fit_the_manifest_are_refused` | The same five bundles are refused, but four of them now in ONNX Runtime's words. The hint that follows is not checked. |
| `slow_network.rs`, which is new | Its limit was guessed at 0.03 before it was committed, and set to 0.06 when the mended code gave 0.032. The code before gave 0.18, so it still tells the two apart. Those figures came with the change. It has no faults. |

## As strict, or stricter
| Test | |
|---|---|
| `a_smaller_job_is_sent_from_a_queue_that_is_barely_short_enough...` | Its waits went from 18 and 23 ms to 23 and 27, as [the margin of a fifth](143-servers-that-are-not-heard-from.md#the-margin-of-a-fifth-is-gone) was removed. It still holds the threshold from both sides, within 4 ms where it was 5. |
| `test_a_refusal_does_not_wait_for_a_photo_to_be_decoded` | Its photo is grey and a little smaller, since the old one is now `too_large`. It still must be refused while it is being decoded. |
| `a_slow_frontend_that_answers_pings_keeps_its_call` | It has a `timeout` now, since a call with none no longer waits without end. A new test holds that case to the deadline. |
| `a_server_that_is_not_heard_from...`, which is new | Its cases were rewritten with its rule in `35d87d3`. It still asks for each of the two choices. |
| `a_watch_catches_up_when_what_it_missed_was_compacted` | The watch is held still by blocking its thread, since it has no buffer to fill. The fault and the checks are the same. |
| The roster's four tests, the router's, the manager's and the data sets' | They follow changed interfaces, with the same cases and numbers. |
| `advice.rs`, lost servers; `test_up_serves_an_onnx_file...`; Triton's test backend | Each keeps its check. The first has two more cases, and the last now runs a batch as one tensor. |
| `a_message_that_the_peer_is_too_old_for_is_left_out` | It was removed with its mechanism, which no message used. It is the only test that was removed. |

## What became of the stem's test
It is not mended, and its 50-pixel case is marked as a known failure, with the same limit. That untrained stem is within 1% at 80 and 78 pixels, and 2% to 18% off at seven smaller sizes, whether or not they are
padded. So we take the cause to be ranges that were set on one size and clip the others. Setting them on several would change every parity model, and we had not measured that. Each size's agreement is measured
as it is served, so what this costs is agreement at small sizes, and not a false figure.

We later tried several sizes on that stem. Ranges from 80, 64, 48 and 32 pixels mended 64, from 9.7% to 0.7%, but left 50 at 10.6% and 40 at 16.8%. Ranges from 80 and 50 brought 50 to 2.9%, but left 40 at 6.3%, and took 80 from 0.8% to 1.3%.
So a size helps mostly itself, and can cost the others. Training chooses its sizes only after it has quantised, so we left it as it is.

## The last fix, and the last changed tests
What changed from `5fc041d` to `1a7aea1` was read in the same way. Nothing in `audit/` changed.

| Test | |
|---|---|
| `free_ports`, for the Compose tests | **As strict.** The fault test's setup had failed before any fault, when port 37497, which is in the range for outgoing connections, was taken between being chosen and being bound. Ports now come from below that range. No limit, timing, workload or seed changed. |
| `test_a_stem_in_int8_reads_the_pixels_own_bytes` | **Not as strict.** The 50-pixel case keeps its input and its limit, and fails the suite if it ever passes. But the suite now passes with a known defect, however large it grows, and with any exception in that case. The 80-pixel case is held as before. It is no fault test. |
| `all_that_came_in_a_pause_counts_from_its_start...`, which is new | It covers a connection that is accepted before the pause and one that is accepted after it, and reads that outlast two beats. It does not cover an open connection whose first read comes that late, nor that a later request counts as fresh again. |

`f7448d4` can only make a request seem older, so it may cost a refusal and never a wrong answer. It can refuse a fresh gRPC call in two new ways, neither of which we reproduced:

- A pause now counts until the socket is next found empty, where it used to be forgotten after two beats. On a connection that is written to as fast as it is read, that has no bound. HTTP/2's flow control should usually empty it.
- If a connection is accepted over 15 ms after it was opened, all that waits in it counts from its opening, even a call that was just sent. That needs no pause: a crowded frontend accepts only 100 connections a second.

[The second audit](195-the-full-audit-of-0.3.md#the-second-run) shows no more such refusals than the first. But most of its clients send one call at a time on a connection, so it could hardly show the first way.

## A pause that the benchmark lost
`test_no_process_outlives_a_bench` then failed twice in one run, waiting for a server to freeze. The test was right. A node starts as a small command that `exec`s it, and that command had gained the allocator's thread.
A SIGSTOP that comes during such an `exec` can be lost: 277 of 600 were, when we aimed them at it. The command now starts no thread, and 0 of 600 were lost. Only a pause in a node's first moment was at risk, and the test is unchanged.
