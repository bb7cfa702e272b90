# 7570. Promises that were weakened, and documents that disagreed

An independent review at `db498c4a` listed 53 promises that were weaker than in release 0.4, by its own numbers, and 26 places where two documents disagreed. A weaker promise is no fix. This says, from reading today's code and documents, what has become of each.

## The promises

| State | Promises | Why |
|---|---|---|
| **Mended** | P129 (the total is within the chart's again), P179, P190, P218 | [7306](bugs/7306-decoders-passed-the-charts-memory.md), a rollback unloads the withdrawn version, a silent frontend makes a name `unavailable`, and the tap passes bytes. |
| **Mended in part** | P8, P18, P28, P43, P50, P60, P77, P126, P181 | See below. |
| The old promise conflicts with a right answer | P5, P131, P201, P202, P203 | Earlier releases got some scores and pixels wrong. To keep them would keep wrong answers, so they change only at `record-answers` or in a new version. |
| | P157, P49 | A server that cannot run the same code would give another exact answer, so it stays out or exits. |
| | P161, P160 | A version's last server may be the wrong one. To fence a whole machine beyond a fifth would let one fault take the fleet, so it is suspended from that version. |
| | P52, P54, P78 | A frontend that has lost the store and half of its servers may have missed a withdrawal. A restore and an old disk leave the same bytes. Orders outlast etcd only if nodes heed the bundle store. |
| | P107, P132, P134 | Probabilities for logits that may be a tagger's, labels from a file with two readings, and a line for a file that was never read would each be a guess. |
| The old promise conflicts with the deadline | P113, P137, P141, P90 | Waiting until the exact answer surely cannot come leaves no time to rebuild. Sending ahead keeps lanes busy across a network. A wrong server must be found on a full fleet too, and a lost parity query is retried as any job is. |
| | P55, P168, P178 | To stop a withdrawn version at once would refuse all of a model's queries for a load. `undeploy --force` does that. |
| It concerns only releases before 0.6 | P46, P95, P200, P204 | Those have been shipped. |
| The old sentence was too simple, and the product is no worse | P119, P188, P66, P155, P175, P219 | They name limits that always held, or that a store or a simulator imposes. |
| **Weaker, and not mended** | P38, P91, P127, P128, P151, P169, P174, P183 | Damage in a tile that is not decoded goes unnoticed, though the answer is the sound photo's. A resumed `train` repeats its search. Photos of 10 bits have lower limits, and originals an allowance of their own. No backend is kept from a tenant. `configure` is refused while the bundle store is down. A store that gives a name to other weights moves the nodes, and `undeploy --force` prefers a live canary. We tried none of these. |

Of those mended in part:
- **P8.** A query with 250 ms to spare waits for paused servers. One that is likely to be late is still refused early.
- **P18.** No request counts from before a freeze any more. A large one still counts from its start.
- **P28.** A compressed malformed request is told so during a reload. A long load or an overload still hides it.
- **P43.** The 4 s hold for slow queries again, and still count from the next query on an idle server.
- **P50.** Nodes start without the bundle store if etcd's term was checked. Fences still need `unfence`.
- **P60 and P181.** A promotion needs evidence. Harm that no request meets still passes.
- **P77.** Nodes refuse a replaced token. etcd takes it, and a frontend's key can still fence.
- **P126.** All but JPEGs with stray bytes and AVIFs in limited-range RGB are answered.

## The documents

| Disagreements | State |
|---|---|
| 1 to 6, 8, 10, 12, 14, 15, 18 to 20, 23, 24, 26 | The simpler sentence now names its exception, or links to it. The product did not change, but for 3 and 19. |
| 7, 11, 22 (`train`), 25 | One of the two sentences had already been rewritten. |
| 13, 16, 17, 21, 22 (`survey`) | The product changed, and both now agree. |
| 9 | **Open.** The manual says that no query is refused for a backend's crash, and the audit's drills ask only that nine in ten be answered. |
