# Catching up, whatever happened to the store

**The problem.** An outside audit of bc3ff6e cut a frontend off, wiped etcd, deployed other weights as version "2", let the revision
pass its old value, and reconnected. 75 s later 261 of 261 `exact` answers for "2" came from the old weights, and `status` looked
healthy. `tests/test_catching_up.py` does the same, and its first six tests all fail on that commit.

**The cause.** A watch resumed from the last revision that it had seen, and started afresh only if etcd's revision was *lower*. After
a wipe or a restore the same numbers belong to another history. Our own test had wiped etcd under nodes that reconnected at once,
while the revision was still low, so it took the one path that worked.

| Option | |
|---|---|
| Compare etcd's cluster id | It is made from the members' addresses and a token, so the same script gives the same id after a wipe. |
| Keep a random id of our own in the store | It tells a wipe, but a backup brings it back. |
| **Never resume: read everything on every reconnection** | Nothing to detect, so nothing to miss. It is also less code. |

The price is one read of each watched section for each reconnection. The models are a few kB. Kestrel's 950 members are about 150 kB
for each of 200 frontends, which is what they read at a start anyway (reckoned, not measured). The watch is opened *before* the read:
a node that is frozen between the two, while etcd is replaced, then holds a broken watch and not a wrong one.

## Its siblings
- **The fallback.** A node stayed on the version in use until the right one had loaded. If the new "2" could not be fetched, it
  served the old "2" for ever. Now it stays only while the store does not give that name to other weights.
- **A restored lease.** A backup holds leases too, so a node renewed happily while its report from long ago stood. It now writes its
  keys again after every fresh read.
- **The folder store** looked at a folder's time, which copying a backup over its files does not change. It now also reads every 2 s.
- **`status`** compared nothing. Epochs alone will not do, since they too start again, so it also looks for bundles that no model
  wants. A node that is cut off cannot report at all, but its servers see it asking for a retired bundle, and they say so.
- **A name is only as lasting as the store.** A frontend that is still cut off does serve the old "2", and cannot know better. So
  every answer now carries its bundle's digest.

With a frontend's link to etcd frozen for 2 to 62 s across a wipe or a restore, under about 75 queries a second, its answers came from
the right bundle within 0.05 s of the link's return in all six runs, and none was refused. The servers had long since caught up.

What is left: when a restore changes the serving version, frontends switch as soon as they hear, and refuse until a server has loaded
it. Servers skip their usual random wait in that case. Serving a version that the store has disowned seemed the worse choice.

## Each model alone
A node joined only once no model's bundle was "still being fetched", and a folder that it could not see counted as that, for ever.
Restarted frontends answered 503 for the healthy models, and a server's `/ready` looked only at what was loaded.

Joining at the first loaded model is the simplest rule, but a rolling restart would then outrun a large second model and empty the
fleet of it. Waiting for every first try to end fails on a fetch that hangs, as on a dead NFS mount. So a node waits for the tries,
but for no more than 10 s once it has something to serve. A model that takes longer than that to load is short of a few servers
during a rolling restart.

The same fault was in two more places. One unreadable record failed `deploy` and `status` for every model, and in a folder store one
file that was not UTF-8 hid the whole section from every node. `deploy` could not see the trouble since it read the bundle back with
its own eyes, so for a first version it now waits for the nodes' reports. It warns and still succeeds: the version *is* stored, and
the nodes keep trying.

## The last good certificate
Links and the edge kept theirs, but etcd's client read the files again for each connection. It now shares their reloader. Writing the
test showed a second hole: a certificate with one bit of its signature flipped parses, and a frontend took it up. Servers already
checked theirs against `ca.crt`, and now every member does. A file must also stay the same for 100 ms before it counts, since half a
file of tokens parses too. An *empty* one still revokes everything: keeping the last good tokens there would fail open.

## Tests that skipped
`make test` printed a line and went on if Triton did not install, and the tests for Prometheus and Chromium skipped likewise. They now
fail unless `WITHOUT` names them. Docker is the one skip that is left, since we cannot install an engine, and pytest now lists it.
