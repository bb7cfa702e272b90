# `undeploy` refused queries under way

Two independent fault tests at 5ad347da saw accepted queries refused 2 s after `undeploy MODEL --force`, with over 40 s left. On CPUs queries wait at the frontend, and servers kept a model only for the jobs that they held.

The command now first marks the record as closing. Frontends then take no new request for it, and report the ones that they still have, as they do in a promotion. The record goes once those have ended, or after the longest deadline.

It costs up to a minute of the command's time, and 1 s if a frontend is lost. A frontend that is cut off from the store, or of 5ad347da, takes requests until the record goes. An interrupted command leaves the model closed, `status` says so, and any other order on the model opens it again.

Tests: `tests/test_undeploy_drains.py`.
