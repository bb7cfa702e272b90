# 6402. A lost precedent moved a version's scores

**Found by** our own review ([5107](../5107-what-is-left-of-exact-answers.md)). It is RW17 in [5700](../5700-the-known-bugs-of-0.6.md).

**How it showed.** A version was deployed before its servers ran. The store lost its precedent while those servers were down, and a newer kind of server set another. The version's scores changed with no order.

**Cause.** The precedent decides the scores, and had one durable copy.

**Fix.** It has a second beside the bundle, named by the known answers and the store's id. Servers write it if they may, and `sync` does for those that may not, as with the fences. A server that finds no precedent in the store puts that copy back before it would propose one. The store still decides if the two differ.

| Not chosen | Why |
|---|---|
| In each server's cache | The server that comes first is a new one. |
| In the ledger | Servers set precedents, and may not sign orders. |
| One copy for all stores | A new fleet would be tied to the libraries of an old one that had the same bundle. |

**Tests.** `test_a_lost_precedent_changes_no_score`, which was an expected failure, and `test_sync_keeps_a_precedent_for_servers_that_do_not_copy_it`. Two tests that put the store back to before its first precedent now remove the copy too.

**Cost.** Each server reads one small file when it loads such a version. While the store has no precedent and S3 is down, the load waits, even from a full cache.

**Left.** Servers that may not write the bundle store have no second copy until `sync`. A backup from before the first load, restored at other addresses, has a new id and finds none.
