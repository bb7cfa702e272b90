# An etcd that loses writes

**Problem.** `what_was_confirmed_survives_killing_all_of_etcd` failed once in `make test`: after all three members had been killed and restarted, a rollout
that had been confirmed was not there. We ran that test in a loop, 12 to 32 at a time on a busy machine. It has no seed.

| etcd | runs | a confirmed write was missing |
|---|--:|--:|
| 3.5.1, from PyPI | 520 | 2 |
| 3.4.23, from Debian | 826 | 0 |

The one that we watched was still missing 1.5 s later, so it was no stale read. That fits a [known defect](https://github.com/etcd-io/etcd/issues/13766) of 3.5.0 to 3.5.2: a member
that is killed at the wrong moment records an entry as applied which it never applied. These counts alone are too few to prove that it was this.

**Choice.** Nothing on our side can make up for a store that forgets, and PyPI has no later etcd. So the Rust tests, which kill etcd just after a write, use Debian's. The
test is unchanged. The Python tests and the audit still use PyPI's. [The guide](../docs/fleet.md) names the releases to avoid, where it had only called ours too old.
