# Living with many models: settings, placement, removal

**The problem.** Nothing could be removed, every server loaded every model, one deadline held for all, and a node's cache only grew.
Whatever we add to the store must also survive release 0.1, whose nodes run beside ours during an upgrade.

## Where settings live
| Option | |
|---|---|
| New fields in the model's record | Atomic. But 0.1's frontends write that record back at each step of a rollout, without the fields that they do not know: a confirmed `min_confidence` would vanish. |
| Another key in `models/` | 0.1's `status` and `deploy` fail on a key that they cannot parse. |
| **A section of its own** | 0.1 never looks there, and etcd's roles already cover it. |

`test_settings_survive_the_previous_release_and_it_reads_what_we_wrote` has a real 0.1 frontend carry a rollout through.

**What I got wrong.** Two sections mean two watches, and I took their skew for harmless. A node serves on when a model's record
vanishes, unless its settings say that it was undeployed. After a wipe the two watches reconnect seconds apart. A node that heard first
of the missing record dropped a model that had once been undeployed and deployed again, and one that heard first of the missing
settings would load a placed model everywhere. A test with seven nodes failed at its first run on 60544b6. Now, when a key vanishes
from one section, the node reads the other afresh before it acts.

## Placement
A frontend keeps to its 16 nearest servers, so a model on 5 of 750 would be out of nearly everyone's reach. Walking on along the ring
until enough holders turn up would open links to hundreds of servers just to ask. Instead each distinct placement is a ring of its
own, and a frontend keeps to its nearest in each. With no placement, nothing changes. The cost is up to 16 more links for each.

A move has two steps, both in the store: hold it in both places, then let the old go. Servers normally keep an unwanted bundle for as
long as it gets jobs, which here would be for ever, so one that is placed elsewhere goes at once. The test moves a model among 41
servers under five frontends' traffic, and no query fails.

## Undeploying what serves
The record needs a current version, so `undeploy MODEL/VERSION --force` on that one could delete the other versions, refuse, or hand
the traffic on. It hands it on, by an ordinary rollout, and without `--force` it names the heir. Names stay spent. The stored files
stay too, or a restored backup could name a bundle that is gone.

## The cache
A bound in bytes needs a size that suits both 2 MB and 2 GB models, so it is a count: those in use, and two more. Nodes may share the
folder, so each holds a shared `flock` on what it uses, which dies with it. A bundle store has the same layout as a cache, and someone
will point `--cache` at one, so only folders that a node has marked as cached are ever removed.
