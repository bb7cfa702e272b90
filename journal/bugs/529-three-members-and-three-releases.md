# 529. Rollouts on three members of etcd, and among three releases

Three servers and two frontends ran as processes of their own, on Debian's etcd 3.4.23 with three members, TLS and the guide's roles. An operator deployed,
configured, rolled out, rolled back and undeployed without a break, for about two minutes in each run.

| Meanwhile | Queries |
|---|---|
| One member after another was paused for 2 to 9 s, or killed. | 11,060 |
| Nodes went from `8b21706` to this release and back, one at a time. Most orders came from either, at random. | 10,123 |
| The same with 0.2. | 10,135 |

No query was refused, and no command failed. After each rollout and rollback only the right version answered. No confirmed version or setting was lost,
and no undeployed version came back. Two members were never down at once, and the load was light.
