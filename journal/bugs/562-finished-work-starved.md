# 562. Work that a worker had finished starved behind a busy thread

**How it showed.** Photos and gRPC batches were refused hundreds of milliseconds late in a flood, though they had passed the gate in time and each had a timer.

**The cause.** A task that another thread wakes goes on a queue of its own. While tokio has other work, it takes only one task in 31 from there. A task that is queued already cannot be woken by its timer.
So requests that had been decoded waited for up to a third of a second, while newer ones were let in.

**The fix.** The serving thread takes every second task from that queue. The outside checker's flood of photos then had no late refusal, where it had 5,795. Nor had its batches, where they had 2,015.

**Still open:** its compressed bodies had none in one run, and 12 in another, which were up to 14 ms late. [807](807-a-job-that-was-overtaken.md) says why.

**The test.** `work_that_another_thread_has_finished_does_not_starve_while_this_one_is_busy` in `crates/transport/src/runtime.rs` failed without the fix.

**The attack.** We ran the outside checker's photos and gRPC batches on real processes again. The photos were still late in most runs, [for another reason](806-late-refusals-stayed-late.md), and one run had no late refusal among 42,547.
Nor had the batches in five runs. They had some only with an early form of [800](800-dispatching-held-the-thread.md).
