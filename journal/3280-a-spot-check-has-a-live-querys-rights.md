# 3280. A spot check has a live query's rights

**Problem.** A check of a slow model had background priority, so it expired behind a background job of over a second. Three thresholds counted how far checks were behind, and beside such jobs only one job in 1,000 was sure to be checked ([2627](bugs/2627-checks-beside-long-background-jobs.md)).

**Decision.** A check is *patient* at first, as a slow model's query is: it stops background work, and gives way to live queries. If it is dropped it is sent again within ten jobs as a live one, and the next check is not put off for that. It goes to a server where it stops no job, or else the youngest. The count and its thresholds are gone. As before, it does not take a quicker model's last lane, and for a model of under 5 ms it is live at once, unless it would stop a job.

## What live queries pay
`tailcut sim workloads/photos.toml` with EfficientNet-Lite2's measured 12.6 ms, on servers of one lane. Each cell is the mean of three seeds: missed %, and rebuilt %. The first two new rows are [a patch](3280-priorities.patch).

| Servers, load and deadline | 20, 80%, 30 ms | 20, 90%, 30 ms | 20, 95%, 60 ms | 5, 80%, 30 ms |
|---|---|---|---|---|
| Release 0.5 | 0.001, 0.42 | 0.006, 2.6 | 0.37, 2.1 | 0.51, 5.1 |
| Always live | 0.001, 0.53 | 0.008, 3.1 | 0.38, 2.2 | 0.68, 5.3 |
| Always live, on a free lane if there is one | 0, 0.53 | 0.012, 3.1 | 0.39, 2.2 | 0.68, 5.3 |
| **Patient once** | 0, 0.49 | 0.014, 3.1 | 0.41, 2.2 | 0.60, 5.2 |
| Patient three times | 0.002, 0.44 | 0.014, 3.1 | 0.39, 2.2 | 0.53, 5.1 |

At 50% and at 120% the chosen design cannot be told from release 0.5. Three patient tries cost live queries less on five servers, but ran up to 4% more jobs, and on full servers a fault gave 38 wrong answers in place of 25.

**Our wrong guess** was that "always live" would do, as the simulator has one model. Quick queries gather on one server, and spare the others' slow jobs. A check must go to a second server, so it stopped one. In `neighbours.rs`, over 24 seeds, this share of a 190 ms model's queries missed:

| First try | Release 0.5 | Live, unless it would stop a job | Background | **Patient** |
|---|--:|--:|--:|--:|
| Missed | 0.69% | 1.4% | 0.82% | 0.55% |

## What it gains, and what background work pays
Real frontends and five one-lane servers on a simulated clock ([the patch](3280-wrong-answers.patch)). One server is wrong on one input in 20. The wrong outputs are counted until a check differs, over 40 seeds, as the mean and the most. A quick model has 25 queries a second, so 400 s should have 200 checks.

| Background jobs | Checks, before and after | Wrong outputs, before | After | Background jobs missed, before and after |
|---|---|---|---|---|
| 2 s, half of the fleet | 192, 213 | 19, 81 | 23, 109 | 0, 0 |
| 2 s, all of it | 175, 215 | 24, 89 | 25, 108 | 13%, 22% |
| 5 s, all of it | 121, 202 | 39, 168 | 23, 85 | 15%, 26% |

With a 6 ms model the means are 21 on idle servers and 28 on full ones, and the most is 126. They are under 50 since a server is also checked when it is the second. The old rule did better here than its floor of one in 1,000, because a check often came as a job ended.

So background work that fills a small fleet loses about a tenth of its jobs to checks. That is the price which 2627 would not pay, and a wrong answer is worse.

**Test.** `servers_that_run_long_background_jobs_are_checked_as_often` was an expected failure.
