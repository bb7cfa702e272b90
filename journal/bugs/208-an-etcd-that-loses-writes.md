# 208. `deploy` confirmed on an etcd that loses writes

**How it showed.** `deploy` confirmed on 3.5.1, which [lost 2 of 520 confirmed writes](../084-an-etcd-that-loses-writes.md) when it was killed.

**The cause.** Only the guide said not to use it.

**The fix.** Before a command's first durable write, every member in reach is asked for its release, and 3.5.0 to 3.5.2 are refused. `--allow-etcd` overrides that by name. Nodes and `bench` confirm nothing to a user, so they do not ask. The cost: while a member is silent, each command waits up to 3 s for it.

**The test.** `test_nothing_is_confirmed_on_an_etcd_that_loses_writes`, in `tests/test_stores.py`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** On real processes, `deploy`, `undeploy`, `configure` and `rollout start` were all refused on 3.5.1, also with a dead member listed beside it. A cluster of mixed releases got past it ([journal 781](781-a-member-that-the-address-did-not-name.md)). Killing all of etcd, an earlier attempt saw 3.5.1 lose a confirmed model in 1 of 48 runs, and Debian's release in none of 48.
