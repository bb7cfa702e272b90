# 1480. A crowd's memory, a late refusal, and three flaky tests

## The late refusal

The audit of [1303](1303-the-audit-and-the-upgrade.md) found one refusal 23 ms late, 87 ms after a freeze. We had supposed that a request which is being decoded waits behind the backlog. That could happen, but only to one whose `timeout` does not show, and the audit's shows.
A test that counts, and times nothing, found one cause. It sends a hasty request amid a backlog of 900, and counts how many are served before it. Sent after the 200th, it waited for **all 700 others**.

The rule is that a request with little time waits behind no backlog. Four places broke it.

| Where | Now |
|---|---|
| After 50 ms of sorting, every waiting task was woken at once, and the runtime's queue is in order | They are woken in batches of 3 ms. Batches of 16 hid the backlog from the gate, which then shed nothing |
| With over 256 waiting, the gate looked at nobody's `timeout` | It looks at those that have just come |
| A compressed body's `timeout` did not show at a glance | Its first 2 KiB are decompressed |
| Decompressing a body of unknown time waited as if it had the usual one | It starts at once |

But the audit sends only 3% of its requests to a frozen frontend, so its backlogs are far smaller than that test's. That left the other clue: a compressed request, on a busy machine.
We traced each time that the serving thread slept, for 25 s of gzipped requests and bombs beside eight spinning processes on six cores. It waited for a lock eight times, **once for 184 ms.**
The lock was that of the workers' queue, and a worker of low priority had lost its core while it held it. That is likeliest just as a worker finishes, since the thread that it wakes takes its core.
The serving thread now takes no lock that a worker does, apart from the runtime's own for waking a task. In two more such runs it never waited for one.

The audit's record was not kept, so we cannot show which of these it met. We think that it was the lock. A new connection still waits behind those that the kernel has queued before it.

## The crowd

3,000 connections that each bring 3.2 kB to a frozen proxy may cost 10 kB each, and in CI cost 11.2 to 12.4. How many are under way at once depends on how many are still in time when it wakes, and so on the machine's speed. A longer deadline stands in for a quicker machine here.

| kB for each connection, one run each | Idle | 60 ms | 100 ms | 140 ms | All 3,000 under way |
|---|--:|--:|--:|--:|--:|
| Before | 4.5 | 8.5 | 11.0 | 14.7 | 25.5 |
| No hyper connection ([1481](1481-the-frontends-path.md)) | 4.3 | 8.1 | | | 14.1 |
| And bytes stay with the kernel until their turn | 4.5 | 4.8 | 6.5 | 9.6 | 13.7 |
| And no `watch` channel or copies of the socket in each task | 2.9 | | 4.8 | 7.7 | 11.6 |

So the limit holds unless four in five are under way at once. We thought of pacing the proxy by its frontends' receipts, or capping its calls. The first would make refusals late while a frontend is frozen, and the second would refuse patient bursts.

## The flaky tests

- **An idle frontend kept waking.** It read its agreement every 2 s and gave memory back every 4 s, and the test looks for 1.5 s of quiet, in steps that can keep missing the gap. It now reads only after its core has had an event. We did not reproduce the failure.
- **The demo's rebuild** answered 400 when all of its tries had failed, as they may on a busy machine. The test tries again, but the browser logs a 400 as an error. It is an outcome, and is now reported as one.
- **A pause in the middle of a head** was forgiven only at the first look after it, which left the client a quarter of its time. It now uses up an eighth, as for a body. That gives a 408, and we found nothing that closes the connection with no response.

## The audit's patient twins

Every bad request that a freeze may excuse now has a twin with a minute's `timeout`, which has no excuse ([1420](1420-the-later-changes-checked.md)). A negative `timeout` can have none. The twins of a wrong encoding are photos, since no `timeout` can be read in such a body.
