# 1683. A canary that starves the old version

*This way of judging a canary was replaced by [3200](3200-a-canary-is-judged-by-pausing-it.md).*

## The problem

`test_a_canary_that_is_too_slow_for_its_clients_rolls_back` began to time out at a share of 0.5, with clients that hang up after 50 ms.
A query's job runs on after its client has gone, so within five requests the canary held every core. It then missed 57 of 57 requests, and the old version 53 of 57. Each retrial rightly counted the canary's miss, but the verdict compared the two shares, and so the harm that the canary did became its excuse.

My first guesses were the workers' overrun timers and the shortened retrials. Neither had a part. The test sends one image, and the strikes that [1640](1640-quarantine-on-reports.md) removed limited the jobs of one unanswered input, which most likely hid the fault.
With a new image in each request, `fcdd9149` fails too: after 288 misses of 288, against 265 of 313, the canary was still there.

## Options

| Option | Outcome |
|---|---|
| Stop a job when its client goes. | Not built. Its end is what times a version and reports a hang, and a backend's job cannot be stopped. |
| Roll back any canary that misses most requests, as is done before promotion. | Not built. An outage would then end a sound canary that is being held. |
| Count apart the misses for which the canary's own best pace was too slow, once the retrial has counted them. Roll back if they are over half of its requests, beyond chance. | Chosen. With a new image in each request, the canary went after about 140 of its own (one run). |

## What is left

- If all servers become too slow for the clients after the old version was timed and before the canary was, a sound canary now goes at any share. It did so already at a share of 1, and at promotion.
- On a server with more lanes than cores, a cancelled job that has a lane but no core yet is still run.
- With four runnable threads for each core, these tests can time out earlier, in `rollout start`. Their model takes 11.0 to 11.1 s of CPU to load, against 8.4 to 8.8 s in `fcdd9149` (two runs each), probably because each worker is now warmed. A load stays in idle time while it gets a tenth of a core, so that can pass their 60 s.
