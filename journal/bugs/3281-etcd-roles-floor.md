# 3281. The floor for etcd's roles was out of date

**Problem.** A secured fleet accepted etcd 3.4.44, 3.5.30 and 3.6.11, and the chart and the Compose file ran 3.6.11 ([297](297-an-etcd-whose-roles-can-be-bypassed.md)). An independent check reported a later bypass of roles.

**What was read,** in `etcd-io/etcd` at `ebc79446` (28 December 2026). The bypass itself was not tried.

| Where | What it shows |
|---|---|
| `CHANGELOG-3.5.md`, `-3.6.md` and `-3.7.md` | 3.5.37, 3.6.18 and 3.7.5 mend a bypass of roles (pull requests 23026, 22867 and 23024). A request with an empty range end was checked as one key, and carried out on every key from there on. |
| `mkGteRange` at `v3.6.11` | Deletions use it, as reads do. |
| `CHANGELOG-3.4.md`, and `mkGteRange` at `v3.4.45` | The last release of 3.4 has the same code, and no fix. |

A node may write under `members/`, which sorts before `models/`. So its key could probably delete every model.

**Decision.** The floor is 3.5.37, 3.6.18 and 3.7.5, and all of 3.4 is refused. The images are 3.6.18, whose tag is in etcd's repository. That image was not run. Debian, PyPI and conda-forge have only older releases, so the tests go on naming theirs in `--allow-etcd`.

**Still to come.** The same changelogs list a fix for 3.5.38, 3.6.19 and 3.7.6, which had no release yet: etcd's HTTP gateway could take its own certificate's name for the caller's. Our guide gives that name no user and no role, so it does not move the floor.
