# 5500. Two releases misread each other's jobs

**Found by** comparing the wire's code with `db498c4a`'s, and at the same time by an independent test of the operator's tools at `bcf0bbb2`.

**How it showed.** In a rolling upgrade from 0.6, every `/ready` passed and the fleet then answered nothing: 20 of 20 sound photos got `model_failed`, and 106 of 106 were `unavailable` with real models. Going back did the same.

**Cause.** [Jobs that share lanes](../4100-one-job-on-several-lanes.md) added two fields to a job and three to an output, under version 7 of the wire. That was done while 0.6 was taken for unreleased, and the tests pinned only version 6. The new bytes came just before the input or the output, so the other release took them for a part of it.

**Fix.** The fields are in version 8. A server that speaks 7 is given jobs of one lane. The program now calls itself 0.7.0, so `status --nodes` tells the two apart.

**Tests.** `crates/wire/tests/versions.rs` pins what version 7 added. `make previous` builds 0.6, and `test_upgrade.py` and `test_mixed_releases.py` run each case beside both 0.6 and 0.5. That includes a rolling upgrade and the way back under load, with a rollout half way.

**Cost.** One more release to build before the tests.
