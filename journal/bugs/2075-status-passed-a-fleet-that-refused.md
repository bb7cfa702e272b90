# `status --check` passed a fleet that refused every query

Independent tests of the operator's tools found it passing when the only frontend could not load a model, when servers had only a canary with no traffic, and when etcd was full. It asked only that some server had some live version.

Each version that has traffic must now be in service on a server that is not fenced, and loaded on every frontend. It also asks etcd for a write on a condition that never holds, which a full etcd refuses.

Tests: `tests/test_status_check.py`.

**Cost.** `status` makes one more call to etcd, which was not measured.
