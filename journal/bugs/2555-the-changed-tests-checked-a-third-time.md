# The changed tests, checked a third time

An independent check read every change to an existing test from 6c9beb74 to 98de17ee, and ran about 60 cases, 40 of them under pauses of 2 s. It found three that were looser.

- **The drills `crash_backend` and `crash_behind_a_proxy`** allowed no exact answer to the harmful input. They now allow one within 5 s of a crash, and check that it is right, since a server [answers from its CPU](2431-a-crashed-backend-was-an-outage.md) meanwhile. Their limits on harm are unchanged.
- **The canary whose timeout is seldom met** went from 400 ms with a sigma of 0.2 to 1 s with 0.1, at 74986b5f. The old workload is back as a second case.
- **Proxies on a full network** were asked for 385 answers a second, where it was 480. The old limit is back, as an expected failure.

It found the audit's new clock for pipelined requests sound, and so the floods' single write. The floods no longer excuse a miss that is blamed on the client.

Under frequent pauses, a flood failed once in nine runs, and `test_a_deadline_under_the_models_time` five times in eight. Both led to fixes in the frontend, which were not run under those pauses again.
