# 3340. Orders and canaries, checked from outside

An independent check of two redesigns: orders in the bundle store ([3000](3000-orders-in-the-bundle-store.md)), and judging a canary by pausing it. It found nine faults in the first and three in the second, which were mended. [What is left](#what-is-left) is at the end.

Each fleet had one real etcd 3.5.1, and one or two each of servers and frontends, in a development build on a busy machine. The rig is not committed.

## What was promised

| Promise | Check |
|---|---|
| No confirmed order is lost, whether etcd is wiped or gets an old disk back, even if every node is replaced | After each order and fault, `status` must match a model of the versions, the serving one, the canary and its share, the way back, and one setting |
| A restore goes back, within about 4 s | The model is reset to the backup's |
| A withdrawn version stops answering within about 2 s | Each answer's version must have been allowed when its request was sent. Three requests in ten name a version. |
| An exact answer is its version's | Compared with Python's onnxruntime |
| A killed command leaves the state before it or after it, and racing commands all count | The same model |
| A rollback acts while the bundle store is down, and says that it is not durable | The time of the last answer from the bad version |
| Older stores open whole, and a fleet upgrades and goes back while it serves | Scripted |
| A replaced admin token does not come back with an old etcd | Scripted |
| A bad canary is rolled back, and a fleet's own trouble condemns no good one | How `rollout start` ends, with its default hold |

The checker can fail: on release 0.5, its first old disk lost three confirmed deploys and a setting.

## Orders

Random runs gave one to three valid orders on two models, sometimes killed a command or raced three, and then wiped etcd, restored it or gave it an earlier disk. Four times in ten, all nodes were replaced too. In mixed fleets each node and order was of either release.

| Build | Runs | Confirmed orders | Faults of etcd | Requests | Runs that failed |
|---|--:|--:|--:|--:|---|
| As first landed | 4 | 65 | 27 | 34,505 | All four, each by an old disk after a restore and a wipe |
| The same, with no restores | 4 | 143 | 50 | 45,264 | None |
| First fixes | 5 | 147 | 62 | 62,122 | One lost orders after several restores. In one, frontends of 0.5 went back for 2 s. |
| Last fixes | 6 | 226 | 92 | 95,218 | None |

The last row had 49 old disks, 29 wipes, 14 restores, 44 replacements of all nodes, 25 killed commands and 21 that raced. Two fleets were plain, two secured, one on S3 (moto), and one mixed. It used the corrected recipe for a restore.

[3001](bugs/3001-what-an-independent-check-of-the-ledger-found.md) has the nine faults. Four were one mistake: **an old disk was taken for a restore.** Plain wipes and old disks never lost an order. Reading the code suggested most of the faults, but the worst, a disk from just after a restore, was dismissed on reading as needing several restarts. The first random run then hit it.

Scripted cases, which held:
- Five commands were killed at each of their calls to S3, 85 times in all, and etcd then lost its data. For `deploy` that was its first 39 calls.
- Stores of 0.3, 0.4 and 0.5 came through an old disk and a wipe, after one `sync`.
- Four nodes were upgraded and taken back one at a time, with an order of either release and an old disk at each of the eight steps. No answer came from the wrong version.
- After the admin token was replaced, an old disk, a restore and a wipe each ended on the right version. With the old token `deploy` and `sync` were refused. `rollout rollback` was not, as the old etcd accepts that token.

| The bundle store | A rollback's last bad answer, at first | After the fix |
|---|--:|--:|
| Well | 0.8 s | 0.3 s |
| Down | 0.6 s | 0.5 s |
| Read-only | 0.1 s | 0.1 s |
| Hung | 2.0 s | 2.0 s |
| 0.3 s a call | 2.5 s | 0.3 s |
| 1.5 s a call | 5.1 s | 1.6 s |
| Hangs 1.6 s into the command | It never acted | 0.3 s |

Each figure is of one run.

## Canaries

Queries came at random, 80 a second (70 in overload, 20 between bursts), with a deadline of 200 ms. Each cell is one run, so it shows a case and no rate.

| Canary | Release 0.5 | As first landed | After the fixes |
|---|---|---|---|
| Too slow, with all traffic, and servers freeze for its first 17 s | Rolled back | **Promoted** | Rolled back |
| The same at shares of 0.5 and 0.1 | Not run | **Promoted** | Rolled back |
| Gives NaN on a tenth of inputs, with all traffic | Promoted | **No verdict** in 171 s | Rolled back in 23 s |
| The same, after such a freeze | Rolled back | **Promoted** | Rolled back |
| Too slow, on nodes of 0.5, judged by the newer command | Rolled back, by its own | **Promoted** | Rolled back |
| Too slow, with a frontend killed, stalls, or etcd down, wiped or on an old disk | Not run | Rolled back | Not run |
| Crashes a backend under every 25th input, with etcd well, wiped or on an old disk | Not run | Not run | Rolled back in 32 to 39 s |
| Sound, with backends that crash under both versions, and etcd as above | Not run | Not run | Promoted in 22 to 27 s |
| Sound, in overload, bursts, stalls, or as all servers slow down; also secured, and half on 0.5 | Not run | 6 of 6 promoted | 9 of 9 promoted, in 11 to 42 s |

The three faults were these. One excuse covered the rest of the hold. Evenly spread misses weighed no more than one burst. And frontends of 0.5 count no periods, so nothing called for a pause.

## The tests that changed

The former expected failures keep their final checks, and the four canary tests that had been removed are back. Four rewritten canary tests were also run in their old form, and all failed:

| Old test | Finding |
|---|---|
| A canary goes if the servers are too slow for most of its time | Wrong: its canary is sound, and it contradicts a former expected failure |
| A canary is promoted though backends crash under either version | Wrong: its crashes take turns, and so stop in a pause |
| A canary that crashes its backend is rolled back by itself | A held one now stays paused instead. The successor was made to assert that it gets no traffic. |
| A canary that fills the servers goes | **The successor is less strict.** See below. |

Two unit cases had been inverted, so that a canary which had answered nothing was promoted. They were restored, one with 499 misses in 500 for its 500.

## What is left

- A canary that fills the servers through requests that name it is promoted, since a pause does not take those away. Release 0.5 rolled it back.
- As in 0.5, a canary that fails on a tenth of its inputs was promoted at a share of 0.1, and at a share of 1 beside a client whose timeouts nobody can meet. So was one that fails on a fiftieth.
- Whoever restores twice by the recipe of 0.5, which copies the whole bundle store back, can still lose orders to the disk from between the two.
- Frontends of 0.5 can follow an old disk until etcd is repaired.
- If etcd is wiped in a rollout, the command can end with "no model is deployed" though the frontends carry on. That was seen once, before the fixes.

Not tried: an etcd of several members, or a later release of it; real S3 or NFS; a bundle store that moves; clocks that disagree; mirrors; fleets with cells; and deadlines, which the audit checks. In mixed fleets `sync` followed each of 0.5's orders, as the manual asks.
