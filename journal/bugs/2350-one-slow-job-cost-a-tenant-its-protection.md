# 2350. One slow job cost a tenant its protection from a flood

**How it showed.** CI failed two of the three floods of `tests/test_workers.py` at 952d516f. In each, the good tenant missed 4 of 4,000 queries, where 3 are allowed. Seven said `deadline` and one `overloaded`. That run kept no logs, and 20 runs on a crowded machine missed none.

**What we tried, to provoke it.**

| Added to the flood | Missed, of 4,000 |
|---|--:|
| No forks for 4 s | 0 |
| One server, or the workers of one or two, frozen for 0.9 s | 0 |
| The workers of three frozen for 0.9 s, five times | 0 to 1 |
| All workers, servers, nodes or processes frozen for 0.3 s, five times | 0 |
| All processes, the clients too, frozen once for 0.55 s | 0 to 4. The 4 were three `deadline` and one `overloaded` |
| **0.1% to 2% of good jobs take 10 to 80 ms more CPU time,** with and without forks | 6 to 342 in 5 runs of 12 |

A wrong guess: the kernel's table of connections overflowed once, but only from our own repeats.

**The cause of the last row.** A job that overran put its tenant in debt, though it then gave an output. All of that tenant's jobs yielded for 10 s, so they ranked with the flood's: they stopped no hanging job, and could not take the spare worker. An ordinary job can overrun on a larger input, or when a host takes its core away and the time is counted as its own.

**The fix.** An overrun makes its tenant yield only while that job runs. Only a job that gives no output leaves a debt. The same 12 runs then missed none.

**The cost.** A tenant whose jobs are all slow, but end, yields only from each overrun to that job's end. Each job looks through the server's lanes once more.

**The tests.** `a_slow_job_that_gives_an_output_leaves_its_tenant_ahead_of_one_whose_jobs_hang`.

We cannot tell which of the last two rows CI met, and its reasons fit the pause better. No system can answer while its machine is away, so the flood now measures that with the audit's watchers. A refused query is left out only if its frontend says that the time was lost before or in itself, and one pause of a core took 60% of its deadline. At most 2% may be. At first any refusal in such a pause was asked again, which an independent check found too loose: it excused a server's stall too. The flood's load, deadline and limit are unchanged, and a failure now prints each refusal's cause.

**A third cause, and the likeliest.** A full run at ebeb69d9 failed two floods again, and now printed why: 30 of 31 misses were `deadline (client)`, with no pause of the machine. The test's client wrote each request's head and body apart, and its process paused in between, perhaps to collect garbage. It now sends each request in one write. The load, deadline and limit are unchanged. Nobody has checked this change independently.
