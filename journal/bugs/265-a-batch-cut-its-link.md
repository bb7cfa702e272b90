# 265. A batch of photos cut its link

**How it showed.** A batch of 64 photos made a frontend close a healthy link. Under TLS one of 40 stopped it for 300 ms.

**The cause.** All of a batch's jobs were framed before any was written, which looked like a server that had stopped
reading. And the rest of the outbox was moved after every write, of which TLS takes 64 KiB.

**The fix.** Jobs wait unframed while their link has 1 MiB to write, and each turn hands it about that much more. The
outbox is moved once for each flush. A frozen server is now cut off by its jobs' deadlines alone.

**The test.** `a_batch_that_is_larger_than_a_links_backlog_does_not_cut_it` in `crates/frontend/tests/dispatch.rs`
failed before. No test times the stall. In a review's reproductions every batch was answered, and under TLS another
client's slowest responses took 36 to 59 ms.

**The attack.** On real processes, an independent attempt sent six rows of nearly 16 MiB to one server of one lane, also while that was frozen for 1.5 s. All were answered, and no link was cut. TLS was not tried.
