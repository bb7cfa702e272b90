# 3980. An independent check of files, albums, the scheduler and the arithmetic

## Operators that were trusted on two processors

[3700](3700-one-processor-for-each-version.md) lets two kinds of processor serve a version if its operators are on a list. We ran each listed operator alone on ONNX Runtime 1.32, as AVX-512, AVX2 and SSE: 1,536 cases, and 5,000 more convolutions. Three gave other bits under one plan.

| Operator | Differs between | Cases |
|---|---|--:|
| A 1x1 convolution with padding | AVX-512 and AVX2 | 485 of 542 |
| A depthwise 7x7 of stride 2 that doubles its channels | AVX-512 and AVX2 | 6 of 656 that multiply them |
| `ReduceSum` or `ReduceMean` over a middle axis | AVX2 and SSE | 10 of 48 reductions |

Behind a gate that no probe opens, a server of the other kind was admitted for each. All three now need the version's own kind.

The rest of the list still rests on such trials, and on one release of the runtime. They cannot find a kernel for one exact shape: the second of these needs a 7x7 window, a stride of 2 and a padding of 3 together, and was found because we guessed at it. The sound rule is to exempt only what our own kernels run, since their order of sums is ours. That would cost AVX2 servers every graph that the kernels leave to the runtime, and was not built.

## A rolling update that never ended

The first server to be upgraded from 0.5 never passed `/ready` if its only version had no known answers. [3701](3701-two-machines-must-agree.md) meant it to be ready, and its test waited for the line on stdout, which is another thing. It stalled in all four fleets that we tried. A server is now ready while it waits for a witness, and not if it differs from one.

A fleet of two machines still pauses that version when the second goes down: 3 queries after SIGTERM, and the 2 s that it was away after SIGKILL. With `record-answers` first it refused none of 1,498, and three machines need nothing.

## Albums in the audit log

Every photo of a form was logged as row 0, so 12 of 21 reconstructions in one run could not be computed again. That is mended.

## What held

Clients recorded every request and response. Release 0.5 gave each photo's pixels, Python's ONNX Runtime gave its scores, and each reconstruction was computed again from the audit log. The machine was busy throughout, with a load of 20 to 90 on 32 cores.

| What was tried | Result |
|---|---|
| 3,000 sound, odd and damaged files, by lanes, `--send-rows` and 0.5 | Lanes and `--send-rows` agreed on every pixel and message. 0.5 had the same pixels, 10 other messages, and answered two damaged PNGs. |
| 300 large or damaged JPEGs and WebPs under five recipes, alone and crowded | The pixels and refusals of 0.5. |
| Files as long as a row, tensors that begin as a JPEG does, and 15 files meant to be slow | None was mistaken. The slowest took 14 ms in a lane, against 7. |
| Files, albums, two models, a canary with another recipe and a proxy, while servers, workers, frontends and links stall and die. Near, 6 ms away, in groups, and mixed with 0.5 | No wrong answer, fence, quarantine or crash. No damaged photo was answered or rebuilt. |
| From 0.5, back, and up again under load | One refusal in 7,208. |
| Servers with a backend that come and go beside stalled lanes | 3,496 right answers or errors, and no other. |
| A server that misreads every file | Fenced after 5 or 6 wrong answers, alone, also with a server of 0.5 joining. Only spot checks could find that, so servers now decode [known photos](3800-files-to-lanes.md) too. |
| 19 flipped bits in mapped pages of our own code | 16 were reported and 3 ended their worker. No wrong answer. |
| A tenant's flood beside a modest tenant, 4 ms away | The modest one had 4% refused, against 33% under 0.5. |
| etcd wiped during 8 cold starts on three kinds of processor | One answer in each. |
| The kernels on 14 other architectures with random weights, in floats and int8, and on 6 int8 bundles, two of them transformers | The runtime's bits for every photo and odd tensor, on one thread, on three and as AVX2. 14 of the 28 ran on the kernels. |

**Not shown.** Lateness under 100 ms, since the clients shared busy cores. In the floods, 26 responses were later than that, and 169 under 0.5. TLS, real AVX2 or Arm machines, and HEIC were not tried.

## Again, with one scheduler

The table above is from before [reservations went](3750-one-scheduler.md). At `dbedf856` we repeated the storms, the floods, the upgrade and back, the 3,000 files, the flipped bits, the wiped etcd and the rolling updates. We added backfills with 0.5 on either side, and pauses of every server.

The storms, floods, backfills, pauses and upgrade made 20,655 requests. All 56,526 exact answers were right, and all 291 reconstructions could be computed again. No node crashed or was fenced, no patient query was refused, and the upgrade refused nothing. Beside a backfill, 1 to 2 live queries in 1,000 were refused on servers of 0.5, and none on new ones.

**A modest tenant beside a flood is not always spared.** These are its refused photos, with a deadline of 150 ms, on three servers 4 ms away that stall. The machine's load and the flood that got through both varied, so each run counts for little.

| Fleet | Refused, in each run |
|---|---|
| Release 0.5 | 33%, 11% |
| Before the one scheduler | 4%, 9% |
| The one scheduler alone | 44% |
| With other tenants passing a flood at the servers | 1%, 5%, and 14% at `dbedf856` |
| Mixed, with the largest server on 0.5: at the upgraded frontend | 31%, and 48% at `dbedf856` |
| The same, at the frontend of 0.5 | 7%, 2% |

So upgrade servers before frontends. On this busy machine a new server also took about 4 s to be ready, where one of 0.5 took under 2.

## Changed tests

`test_an_input_that_was_just_answered_hangs_no_more_jobs_than_a_new_one` is as strict as before. An answer is remembered for 5 to 10 s however many others follow, so ten quick queries leave its case intact.

The tests of mixed processors follow a rule that is stricter about answers and admits fewer servers, so four of them no longer show that an older server can join late. `strips_give_the_pixels_that_the_whole_photo_does` gave way to a test against the resizing library, which is stricter about pixels and leaves out turning and padding.

The scheduler's tests lost those of reservations, and keep their claims about background work. Three are weaker: nothing asserts that a paused server's link is opened afresh for background work alone, lasting overload is now shown by 198 refusals and not by busy servers alone, and several queries in `backlog.rs` have 50 to 100 ms more. Each follows from the design.
