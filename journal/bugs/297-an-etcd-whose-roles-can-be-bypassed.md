# 297. Any certificate could change a version

**How it showed.** A server's certificate was refused a plain write, and got one through inside a nested transaction.

**The cause.** Releases of etcd before 3.4.44, 3.5.30 and 3.6.11 do not check everything in a transaction, and tailcut asked for no release.

**The fix.** With `--cluster-tls`, nodes and commands ask each member that they connect to for its release, and refuse those, unless `--allow-etcd` names it. They ask at `/version` first, since several releases give their status over gRPC only to `root`. The cost: a secured fleet must upgrade etcd before tailcut. The Compose file names 3.6.11. **We have run no mended release,** as neither Debian 12 nor PyPI has one, so the tests and the audit allow an older one by name.

**The test.** `test_a_secured_fleet_refuses_an_etcd_whose_roles_can_be_bypassed`, in `tests/test_stores.py`, failed before the fix. In the review's reproduction, `deploy` now refuses the etcd.

**The attack.** On real processes, four commands were refused on a secured 3.5.1, also when `--allow-etcd` named `unknown`, `3.5` or `3.5.10`.
