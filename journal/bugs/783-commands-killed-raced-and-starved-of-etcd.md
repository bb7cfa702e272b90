# 783. Commands that were killed, raced, and starved of etcd

Two servers and a frontend ran as processes of their own. Five operators deployed, undeployed, configured and rolled out at once, without a break. On Debian's etcd 3.4.23, one or two of three members at a time were paused, killed, or had each sync of their disk held for 9 s by `strace`. At the end all three were killed and started again.

| Store | Faults, and those of two members | Orders confirmed | Queries |
|---|--:|--:|--:|
| etcd, before journals 780 to 782 | 18, 10 | 673 | 10,253 |
| etcd, after | 14, 5 | 778 | 7,449 |
| A folder, after | None | 669 | 2,467 |

No confirmed version or setting was lost, no undeployed version came back, and no query was refused. Many orders failed on etcd, and said so.

Then eight orders were killed at each sync on a folder, and at each send on etcd: about 1,500 kills before those changes, and 1,664 after. More orders followed each, and the end was compared with that of the order run whole or not at all. Only one differed. On a folder, an `undeploy` that is killed just after the record has gone leaves the model's settings, until it is run again. Reading that code also led to [journal 780](780-a-killed-deploy-kept-its-place.md).
