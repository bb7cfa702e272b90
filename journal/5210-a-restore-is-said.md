# 5210. A restore is said, and a ledger has one etcd and one place

**The problem.** Release 0.6 inferred three things: whether etcd was restored (from its cluster id, its term and Raft's log), where the ledger is, and whether a missing ledger is a new one. Each guess lost orders ([5201](bugs/5201-a-spare-etcd-took-the-live-fleet-back.md), [5202](bugs/5202-a-missing-ledger-passed-for-an-empty-one.md)). No better guess exists, since a restore and an old disk can leave the same bytes.

**The design.** `records/home.rs` has all of it.

- An order that etcd lacks was lost, and comes back. The one exception is an order from before the last `sync --restored`, whose serial etcd keeps.
- A ledger belongs to the cluster of etcd that gave its latest order. No other writes to it or is repaired from it, until an operator says which is right: `--restored` for etcd, or `--from` for the ledger. The compare-and-swap checks this on the file that it replaces. Only an empty etcd claims a ledger unasked.
- `sync --restored` at other addresses draws a new store id, and so has a new file. The live ledger is only read.
- If etcd names a ledger, a missing file is an outage.

## Choices

Only the chosen side of each was built, so the others have no figures.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Only delete the inference, so that the ledger always wins? | A ledger has an owner too | Nodes that may write repair etcd within a second or two, before anybody could say `--restored`. And a spare's `--restored` would still take the live fleet back. |
| Does a restore always get a new id? | Only at other addresses | If always, the disk from before the restore is a whole store with its own ledger. New nodes would follow it, and lose every order since. |
| Ask the old etcd whether it lives? | No | Silence proves nothing, and a spare is often on a closed network. |
| The addresses are not known, as in 0.6's files | A new id | To take the ledger over might stop a live fleet. A new id costs only the guard against the disk from before the restore. |
| Nodes on a cluster that the ledger never had | They follow the ledger | That cluster began as a copy, so the ledger is the later. |
| Nodes on a cluster that it was taken from | Running ones keep what they have, and new ones wait | It is an old disk, or a live fleet whose ledger a spare took. To follow either side is wrong in one of those. |
| Does plain `sync` on a new cluster mean a restore, as 0.6's recipe had it? | It fails, and names both flags | That is the very command that took live fleets back. |

## What it costs

- Scripts that restore must say `sync --restored`. Until then the fleet keeps to its latest orders, and takes only withdrawals.
- A starting node now always tries the ledger, where it used to skip that in etcd's first term. If the bundle store hangs, that takes 2 s.
- To give up a bundle store that is out of reach takes `--refill`, unless the ledger's file was moved too.
- Nothing changes on a query's path. The file keeps 0.6's format. Each cluster in it has a count of restores that 0.6 cannot exceed, so 0.6 lets the ledger win on those too.

## Wrong guesses

- That this would delete more than it added. The inference went, but owners, claims and copies took more lines than it had.
- That a new id at the same addresses is harmless. A later wipe gives etcd its first cluster id again, whose alias names the old ledger. Such a refill is now refused if a later store has stood at that address.

## What is left, and why

| Case | Why |
|---|---|
| A restore that reuses its token, under running nodes that may write | They repair it as an old disk. Nothing is lost, and `sync --restored` then fails and says to restore again. |
| A spare with the live etcd's token and peer addresses | It has the same cluster id, so its orders reach the live ledger unless `sync --restored` comes first. |
| A new fleet with another's prefix, name, addresses and token | It has the same bytes as that fleet after a wipe, which must get its orders back. |
| An older ledger is put back, and etcd then loses the same orders | Both copies are gone. Until then `status` says that they are not durable, and any order records them again. |
| A withdrawal while the bundle store is down, or `configure --before-deploy` before there is one | There is no second place to write to, and both say so. To refuse the first would keep a bad version serving. The first frontend now tries to record it every 10 s, where it was 60 s. |
| A detached rollout's steps, if no node may write to the bundle store | No process is left that could record them. |
| A store in a folder | It is one disk, and its bundle store is on that disk by default. |
| Nodes that are cut off from an etcd that is wiped | Nothing names them. Withdrawals could fail after every wipe until `--forget-absent`, which was not built. |
