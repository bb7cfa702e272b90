# The chart's limit, probe and test

A review of the chart and the documents at 5ad347da found four faults.

- A frontend's limit of 1 GiB was below the sum of its own bounds. It is now 3 GiB. Its request is unchanged.
- Its readiness probe shared the clients' port, where strangers could delay it. It now asks `/ready` on the metrics port. That has its own queue of connections, though the same thread answers it.
- Helm reported success while another version served than the values name. `helm test` now fails then. The upgrade itself still succeeds, for the reason in [1244](../1244-the-job-repeated-its-order.md).
- With `helm template`, turning autoscaling on cuts the pods to one. This is not mended. A template cannot know the live count, and any count that it names would be set again at every later apply. The manual gives Kubernetes' own way round.

Tests: three in `tests/test_helm.py`, and `test_a_frontends_metrics_port_says_whether_it_is_ready`. These changes were not run on a real cluster.

**Cost.** A frontend may use 2 GiB more before it is killed. Nothing was measured.
