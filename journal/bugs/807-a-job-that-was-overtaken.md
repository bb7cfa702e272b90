# 807. Compressed bodies were refused late

**How it showed.** The outside checker's compressed bodies have 1 to 42 late refusals in a run. Most are under 20 ms late, and one was 530 ms.

**The cause.** Their `timeout` comes last, so it is unknown until all has been decompressed. We found two ways for that to take long, by reading the code.
A job that found a thread free was never refused for waiting, though in a backlog newer jobs go first, and could take that thread again and again. And a job that has started is waited for, however little CPU its thread gets.

**The fix.** **In part.** A job that has been overtaken is refused when it should have started, like any that waits.

**Still open:** the second way. A run with the fix still had 42, one of them 429 ms late. Giving up on a running job at the usual deadline would refuse every large patient request of a busy frontend. A client can put its `parameters` first.

**The test.** `a_job_that_is_overtaken_is_refused_when_it_should_have_started` in `workers.rs` failed without the fix. `test_a_timeout_at_the_end_of_a_large_compressed_body_is_kept` is expected to fail.
