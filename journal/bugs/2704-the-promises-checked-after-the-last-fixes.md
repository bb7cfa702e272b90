# The promises, checked after the last fixes

Two independent checks ran on 3b20e4b2 with fresh seeds, at load averages of 25 to 119 on 32 cores. Each ran once, and together they tried under half of the promises. No answer differed from its version's.

| Check | Seeds | Requests | Result |
|---|---|---|---|
| The outside checker's 21 scenes | 77031 | 699,945 | 47,298 of 308,454 refusals were late, in overload or at a waking. One restore was not followed. |
| Real models under 312 faults | 771203 | 25,318 | 1,164 refusals were late. A quick model waited for a slow one 32 times. |
| JPEGs to a real model, from 5ad347da and back | 550917 | 10,416 | A quick model waited for a slow one 51 times. No patient query was refused. |
| The stores of 5ad347da and 7f21f53, on etcd and in folders | 9101 to 9104 | | Bundle formats 1 to 4, known answers and `tag` files opened whole. All 1,729 answers equalled the old release's. |

**The restore** put back a copy of etcd's folder, with its old cluster token. Nodes took that for a loss of orders, and gave 246 answers from the later version. It is a known issue, since such a copy is the same as an old disk.

**Not explained.**

- Three of a server's processes outlived it by 10 s, in one of 39 endings. An earlier check saw one do so. They may have been starved of CPU.
- Two background batches were refused as `overloaded`, probably at the documented limit.
- A request with 30 s was refused just after every server's loaders, and etcd, were killed.
