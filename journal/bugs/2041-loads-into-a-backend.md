# Three faults in loading into a backend

**Found by** independent tests with real backends at `5ad347da`. The tests are in `tests/test_backend_loads.py`, and nothing on a query's path changed.

| How it showed | Cause | Fix |
|---|---|---|
| One MLServer that was restarting ended a sound rollout. | It listens before it has its models, and says 400 or 404 meanwhile. | A load waits while `/v2/health/ready` says no. MLServer says yes until it has found its first model, so a refusal must also last 2 s. |
| A version whose load killed Triton went on killing it after `undeploy`. | The wait for a dead backend had no end. | It ends when the version is unwanted. Three deaths in uploads fail the load, and no more are sent until the version is ordered again. |
| A retried rollout unloaded the live model. | The first try ended late, and unloaded by name. | The loads that use a name are counted, and only the last unloads it. |

**Cost.** A name that a backend really lacks is reported 2 s later. If another of its models keeps it unready, the rollout waits for its own timeout.
