# 803. A waking frontend did too much before its hasty requests

**How it showed.** [The last audit](740-the-promises-checked-again.md#the-audit) had three late refusals from a frontend that had just woken. In ours, looking over 200 connections took 6 to 8 ms of CPU, and those whose time did not show up to 6 ms more. The audit allows 10.

**The cause.** Each new connection was set up in full before its glance. Every call with a `grpc-timeout` had to be read to find its time. A patient compressed request started a worker's thread at once.
And the sorting went by the clock, so a wait for a core let patient requests go before the hasty had been found.

**The fix.** A new connection is set up only in its turn, after a look at its unread bytes. The glance reads the `grpc-timeout` of a connection's first call. Work for a worker waits its turn too. The sorting goes by the thread's CPU time.
An ordinary connection costs one more allocation.

We froze a frontend 14 times before 220 requests of the audit's kinds, a tenth of them hasty. These are the medians from its waking to a hasty request's refusal, on a busy machine. Only the first row's build had link-time optimisation.

| | HTTP | gRPC | gRPC with a deadline | Compressed |
|---|--:|--:|--:|--:|
| Before | 4.5 ms | 6.5 ms | 8.8 ms | 8.9 ms |
| After | 3.7 ms | 5.4 ms | 5.7 ms | 8.2 ms |

**Still open:** the margin is narrow for compressed calls, and for large ones with a `grpc-timeout` on a connection that has been used. In 47 wakings of [800](800-dispatching-held-the-thread.md)'s last two runs, two of those were 5.8 and 7.4 ms late.

**The test.** `waits_for_a_core_do_not_end_the_sorting` in `triage.rs` and `the_deadline_of_a_connections_first_call_shows_at_a_glance` in `glance.rs` failed without their fixes. The other two changes have `crates/transport/tests/waking.rs` and `after_a_pause_a_patient_job_starts_no_thread_before_its_turn` in `workers.rs`.

**The attack.** Six times, 400 new connections waited at a frozen frontend, a third of them with compressed bodies, and SIGTERM came just before or after it woke. Each had one response, every patient one an answer, and every stale one a refusal. Three times, 40 TLS handshakes waited likewise, and all were answered. We did not narrow the open case.

**Did it make a large backlog worse?** The outside checker's waking frontend had 18,693 late refusals on `ee4d70b`, with the seed 63564, where three earlier builds had 8,683 to 12,415.
We ran that scene and seed four times on a build with this mend and [801](801-the-gate-kept-requests-past-their-deadline.md), in turns with `1dee20e`. The cores were shared, and only the old build had link-time optimisation.

| | Late refusals | Median lateness | The latest |
|---|--:|--:|--:|
| `1dee20e` | 12,064 to 14,283, mean 13,453 | 23 to 34 ms | 88 to 152 ms |
| With these mends | 11,007 to 16,116, mean 14,032 | 23 to 32 ms | 119 to 226 ms |
| The checker's own run | 18,693 | 33 ms | 183 ms |

The count and the median did not change beyond the noise. The seed is no explanation either: it freezes for 4.1 s in all, and the earlier ones for 3.6 to 4.2 s by our reckoning.
One build's count varies by 5,000 on one seed, so a slow spell of the machine is the likeliest cause, though we did not see 18,693 again.
**The very latest refusals may be later,** as they were in all four pairs, by 24 to 74 ms. These runs cannot tell whether that comes from the mends or from the build, so nothing was changed.
