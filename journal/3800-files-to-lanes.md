# 3800. Small JPEGs travel as files, and lanes decode them

**Problem.** On twelve real machines a photo of 124 kB put 237 kB on the network, and cost its frontend 3.6 ms of CPU. A frontend whose
machine lost a quarter of its CPU missed thousands of queries, because nothing protects decoding. [097](097-a-photos-way.md) had chosen pixels on loopback, where bytes were free.

**Result.** The bytes are 1.04 to 1.10 times the file, and such a photo costs a frontend 0.3 to 0.6 ms from 200 photos a second up. A job takes about 1 ms longer.

## Where the time went

One frontend and one server of two lanes, on four cores of a busy Zen 5, with Lite2 in int8 and 100 JPEGs a second of 97 kB. Two thirds of the frontend's
samples were on its decoding threads: 36% in the codes, transform and colour, and 12% in the resize. The other third had no peak but waking up.
A photo took 2 reads, 2 writes, 2 futex calls and 2 settings of a timer. The rest of its 53 system calls were the ticker, which wakes 500 times a second while
an uploader is connected, and a folder store's polling. A row was copied once in the frontend's kernel, and four times in its server.

## One rule

**A file is one more form of row.** A float model's rows already had three forms, which differ in length. So a row that starts as a JPEG does and has none of those
lengths is a file, and no message, queue or call needed a flag. Whatever only keeps, compares or hashes an input takes the file as it is. Whatever runs a model calls `decode_job` first.

| Needs an input | What it does with a file |
|---|---|
| A query's job, a re-send, a spot check, a vote, a recheck, a worker's repeat of a recent query | The worker decodes it. So checks now cover the decoder too. |
| A group's parity query, and a smaller job | It travels as its members, and the lane decodes and encodes them. |
| Quarantine, copies, receipts and collectors | They hash the file. A photo that one frontend decodes and another does not has two names, which costs a second run, or a second set of strikes. |
| The audit log | It names requests, and holds no input. |
| A mirror of another recipe | It already kept the client's files. |
| A backend, an accelerator, a server of 0.5 | While one offers the version, the edge decodes. A file that was under way when it came is decoded as its job leaves. |
| A frontend of 0.5 that takes over a dispute | It is not handed a file, since its servers would fail their rechecks on it. That server may then need `unfence`. |

**Only the frontend refuses a photo.** A lane that cannot decode says `Undecodable`, with no message. The query goes back to the edge, which decodes it, and either
gives the old error or sends the row. To trust the lane would have saved a millisecond for each damaged photo, and let one faulty server call every photo bad.
A file that is cut off, the commonest damage, is still found at the edge, by the search for its scans.

**A damaged member costs its group's others nothing but a moment.** Their parity job comes back undecodable at once, and each then gets a job of its own. Under `coded` and `parm` the edge decodes,
since every photo would be decoded twice, and `parm` sends no second job.

**A worker runs only our own JPEG decoder,** and checks that again itself. It is safe Rust with integer arithmetic, and gave the same bits with AVX-512, with AVX2 and with SSE.
zune-jpeg, which takes CMYK and odd files, has not been shown to. The header must foretell at most 4 ms and 8 MiB, and there may be 16 scans. Heartbeats come from the serving loop, so decoding is no silence.

**A server checks its decoder.** At first no probe was a file, and an independent check found that a server which misread every file gave five or six wrong answers before a spot check. Now a server decodes three
known JPEGs as it starts, and takes no files unless their hash is right. One of them is also a probe of each version that can carry it, unless the model draws random numbers or may loop. A fault that begins later is found in that probe's turn.
Files that are damaged on their way to the worker, after the frame's checksum, are still left to spot checks, as rows are.

## What was weighed and not built

- **Groups encoded in the frontend, which would decode on demand.** It sends fewer bytes for a group of four, 209 kB against 430. But the job would leave up to 5 ms after the core
  had counted it as sent, and its server would seem silent. The work would also return to frontends just when a fleet is in trouble. In a lane it is part of the job's measured time, so the planner knows its price.
- **No seat for a file.** That is simpler, but takes coding away from just the photos that the main job has.
- **A flag on the job.** It would have had to reach every function between the socket and the worker, and each kept input.
- **The driver pretending that a server had dropped a job** whose file it could not decode for that server. The core would have heard a made-up load. The job is sent empty and already late instead, and its reason is corrected.

## What it gains and costs

The frontend's CPU for each photo, in ms, with a model that takes next to no time. The machine's other work moved every figure by up to a third.

| | Rows | Files |
|---|--:|--:|
| HTTP at 100 a second, with Lite2 (the first pair under `perf`) | 3.37; 1.85 | 1.16 |
| HTTP at 200 to 400 a second | | 0.27 to 0.40 |
| gRPC | | 0.36 to 0.45 |
| Through a proxy | | 0.44 |
| From the Python client | | 0.48 to 0.66 |

On the twelve machines a frontend's 2.9 ms fell to 1.0, and 237 kB to 131. It still decoded 11% of those photos then, which [3802](3802-larger-files.md) ended.

With an injected delay of 200 ms, a deadline of 360, servers three quarters busy and 5% frozen, groups are the only cover. Nine runs of 4 s in a development build missed 2.0% with files (1.0 to 4.9), and 1.3% with rows (0.4 to 1.8).
In the six that took turns it was 1.6% and 1.3%. The cause was not traced.

## The frontend's CPU after that

No function has 5% of it. Waking the thread is the largest part, at 15 to 20%, and then TCP. Old and new ran at the same time on the same cores, three times, since runs in turns differed by more than the changes did.

| Change | ms before | ms after | |
|---|--:|--:|---|
| HTTP, with only a cheaper check of the file's tables | 0.33, 0.43, 0.42 | 0.29, 0.40, 0.37 | |
| gRPC parses a small photo in place, and takes frames of 64 KiB | 0.49, 0.55, 0.50 | 0.39, 0.45, 0.42 | The first is kept. The two were not timed apart. |
| The Python client's SHA-256 is checked in place | 0.66, 0.64, 0.52 | 0.56, 0.55, 0.46 | Dropped. Half of that is the first row's gain, and without SHA instructions it would double the serving thread's work. |

The last two are `LIGHT_HASHED_BYTES = 256 << 10` and `max_frame_size(64 << 10)`.

## What is left

- A server copies a job three times in its serving loop, which is a quarter of that loop's 0.15 ms. Reading a long frame straight into its own buffer would save two.
- TLS reads 16 KiB at a time, so a photo takes 10 reads in a frontend and 8 in a server.
- Several models of one upload each decode it, where they shared one decoding.
- If a batch has two damaged photos and only the later shows at the edge, the error names that one.
- No Arm processor was tried.
