# 235. A member whose disk hung froze a node's view

**How it showed.** A frontend served a version 75 s after its rollback, with two sound members of etcd in reach.

**The cause.** Such a member answers pings and passes renewals on, so no call failed, and nothing checked that a watch was current.

**The fix.** Each watch of a durable section reads it again about every 5 s. A member that is behind cannot serve that read, so the node moves on, and all its watches with it. A view that differs from what was read is replaced. At Kestrel's 950 nodes that is, by arithmetic, about 570 more small reads a second.

**The test.** `a_watch_leaves_a_member_that_answers_pings_and_has_no_news`, in `crates/fleet/tests/fleet`, failed before the fix. In the review's reproduction, the frontend followed within 7 s.

**The attack.** On real processes, a secured etcd of three had its members paused and killed in turn, under rollouts. See [journal 529](529-three-members-and-three-releases.md). Later, the disks of one or two members were made to hang for 9 s at a time ([journal 783](783-commands-killed-raced-and-starved-of-etcd.md)). The frontend answered with the right version after each of 45 rollouts.
