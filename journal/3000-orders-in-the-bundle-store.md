# 3000. Each order is also written to the bundle store

**The problem.** etcd can lose what it confirmed: a member votes with an old disk, or all of it is wiped. Release 0.5 had one other copy, in the memory of running nodes, and passed it on in reports. That left three known ways to lose data, and seven expected failures. [2464](bugs/2464-what-nodes-did-not-pass-on.md) argued that no fix exists, because a new node has only etcd's disk. It also has the bundle store.

**The design.** A command commits to etcd, writes the model's whole state, signed, to the *ledger* in the bundle store, and then confirms. One routine, `Reconciler`, gives each place what only the other has. Commands run it before and after their work, and nodes run it if they may write to etcd. A node that may not lays the ledger over what it reads.

## What it does

Four threads gave `deploy`, `undeploy` and `configure` on two models for 70 s. A fifth of the commands were set to be killed within 150 ms, and etcd was replaced every few seconds. Each confirmed order was looked for after every fault. These are single runs on a busy machine.

| | Commands confirmed | Old disks | Wipes | Orders lost |
|---|--:|--:|--:|--:|
| Release 0.5, no nodes | 1,359 | 17 | 0 | 144 |
| The ledger, no nodes | 490 | 11 | 6 | 0 |
| The ledger, a server and a frontend | 382 | 11 | 5 | 0 |

With 50 models and a folder, the ledger is 54 kB, and was 55 kB after 200 more orders. A wiped etcd was full again in 0.23 to 0.29 s (three runs). `configure` took a median of 96 ms against 26 ms, over 100 alternating runs, though ours was a development build and 0.5 a release build. Nothing changes on a query's path. No large fleet was tried: each node makes one read after an election, spread over twice the layout's time.

## Choices

Only the chosen side of each was built, so the others have no figures.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Layout | One file for each store, replaced by compare-and-swap | A file for each order needs no lock, but needs the right to list, which 0.5 never asked for. It also grows, or needs the right to delete. |
| Unit | Each model has its own serial | With one for the store, an order from 0.5's command on any model would hide the loss on all others. |
| Serials in etcd | The key that 0.5 signs, in its format | A new key would not move when 0.5's command gives an order, and 0.5's nodes would not see a loss end. |
| Two orders from one state | Merge them: the later says what serves, and takes the other's settings and versions | The higher serial alone lets a rollback during an outage of the bundle store drop a confirmed `configure`. |
| Bundle store down | Only withdrawals go ahead | Any order might then be built on a state that etcd has gone back to. |
| A new node cannot read the ledger | It waits, unless etcd has never held a second election | To start from its cache would serve a withdrawn version after a loss. The price is that such a node cannot restart during an outage of the bundle store. |
| The file is missing | It is new only if the place shows a bundle that was deployed there | An empty mount point, and S3's 403, look the same as a missing file. |
| After a wipe | The store gets its old identity back, found by etcd's cluster id | With a new one, running nodes would take it for a stranger's. Two fleets with one name, one prefix and the same addresses for etcd cannot be told apart. |
| A restore | The restored state becomes a new order | Left as it is, the question would come up at every election. |

## Wrong guesses

- **That it would shrink the code.** The estimate was 600 lines for 1,200. It took about 2,000 for 780. Wipes, moves of the bundle store, tokens, merges and the command `sync` were not in the estimate. What nodes and `deploy` do about a refilled store stays too, since a store in a folder has no ledger.
- **That nodes' memories could go.** They are the only copy of a rollback that is not yet durable, and of a detached rollout's steps if the bundle store is read-only. A node keeps one order for each model, by the same rule as the ledger's.
- [3001](bugs/3001-what-an-independent-check-of-the-ledger-found.md) has nine more.

## What is left

- Release 0.5's commands write no ledger. Until a later command or a frontend with the right to write has recorded such an order, it is as durable as it was, less the reports: in a secured fleet whose nodes cannot write to the bundle store, running nodes keep it and new ones do not.
- A restore that reuses its cluster token can have the same bytes as an old disk. It is then taken for a loss, and the later orders come back. The recipe now demands a new token.
- A restore still gives etcd its old admin token. Our commands refuse that one once the ledger is signed with a later one, but `etcdctl` does not.
