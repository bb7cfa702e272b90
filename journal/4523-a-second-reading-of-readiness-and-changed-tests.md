# 4523. A second reading of readiness, and of changed tests

## `/ready` waits for loads ([4451](4451-a-rolling-update-outran-slow-models.md))
**One failed fetch brought the outage back.** Only a version's first try counted. If that ended in a passing error from S3 or the store, the slow load that followed did not keep the server unready. Now every try counts until one has reached a verdict on the bundle. Versions that cannot load still count only once, and a fetch that keeps failing is never counted. Test: `a_first_load_keeps_the_server_unready_though_its_first_fetch_failed`.

What is left: a server whose other models are loaded before the second fetch ends is ready without it.

We read for other faults and found none. The Helm chart has no probe that would restart a server for a long load. The wait for a witness is outside the count, so two servers cannot wait for each other.

The canary's rule of nine in ten has [a hole that is still open](bugs/4522-a-shared-answer-excuses-a-slow-canary.md).

## Three tests that had been weakened ([4450](4450-an-independent-check-of-lanes-the-relay-and-orders.md))
| Test | Finding | Now |
|---|---|---|
| The relay's | One link must move for anything to pass, so that part is forced. But a short request could wait behind all but the end of a long one. It really begins 152 kB into the stream (12 runs of 12). | It must be answered within 250 kB and its own length. The album of 12 MB is back. |
| The mirror's | Nothing forced five comparisons. Twenty passed on crowded cores, and came in 22 s of the 60 allowed. For the first 15 s there was only one, which we did not trace. | Twenty. |
| `a_query_keeps_its_own_job_for_longer_when_few_smaller_ones_are_left` | Forced. A query gives up its job at a chance of being late, and with equal times that chance goes from none to all at one moment. | Equal times have a test of their own: the job is kept until within 0.5 ms of that moment, however many smaller jobs are left. |

## Others' changed tests
These verdicts are from reading the changes, and not from running them.

| Test | Verdict |
|---|---|
| The audit's `walk_away` ([4502](4502-the-audit-and-paused-canaries.md)) | As strict. |
| The audit's `settle` | Weaker, as the design forces while a canary is being judged. It also gave more time to a promotion or rollback that was stuck after a pause, and that has since been narrowed. |
| `test_no_photo_takes_more_memory_than_the_limit_says` | As strict: 110 MB of its own memory, against 111 to 119. |
| The core's harness ticks until nothing is due | As strict. |
| Reproductions of an `undeploy` under way, of MLServer's crashes and of S3's errors | The first has the same verdict, but no longer has equal inputs. The second allows four crashes and not eight, and no longer asks for a quarantine. The third has the same verdict, and accepts any failed load as its premise. |
