# 7307. A frontend panicked for want of a thread

**Found by** an independent test of limits at db498c4a.

**How it showed.** With its limit on processes full of decoders, a frontend exited when it next encoded a large parity query.

**Cause.** Tokio panics if it has no thread for blocking work and cannot start one, and its threads end after 10 s. On a frontend's second thread the work would have waited for ever. A proxy's look-ups of names had the same weakness.

**Fix.** Each of these runtimes starts one such thread and keeps it, as the fleet's did already. A node's ready line is printed directly if it finds no thread.

**Test.** `blocking_work_is_done_though_no_thread_can_be_started`.

**Cost.** A frontend has three more idle threads, and a proxy two. Each runtime has at most eight for blocking work, which stay once they have been needed.

**Left.** A node whose limit is too low for its first threads still ends with a panic as it starts, before it listens.
