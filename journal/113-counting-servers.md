# 113. What to scale on, and how a chart deploys a bundle

Nothing here was measured on a cluster: the chart has still not run on one. These are choices made on paper.

**What says how many servers are needed?**

| | |
|---|---|
| CPU or GPU use, or all lane time | It counts redundant work, of which there is more when there is more room. Adding servers would not lower it as an autoscaler expects. |
| The frontends' queries a second | It needs each model's time, which changes with every rollout. |
| Refusals, or queueing | They stay at zero until it is too late, and never say that there are too many servers. |
| **Lane time on jobs that are not redundant** | It adds up over models and servers, and needs no tuning. It cannot see refused work, so an overload takes more than one step to mend. |

It is a counter, so that whoever reads it picks the window. A frozen server's lanes count as demand for as
long as they are held, which errs towards more servers.

**A bundle from the values** is a plain Job, named after its own contents. A `post-install` hook would deadlock
with `--wait`, since pods are not ready until there is a model, and a `pre-upgrade` hook would run before the
nodes that it is meant for. The Job retries `deploy`, but never a rollout that was rolled back.
