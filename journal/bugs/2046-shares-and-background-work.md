# A tenant's share and its background work

**Found by** independent tests of the core and of clients' records at `5ad347da`. A background flood evaded its tenant's share, and had nearly all of another's background work refused. Yet a tenant's own `tag` got half of its live queries refused.

**Cause.** A share applied only while servers were half busy, and background jobs do not count as load. Once it did apply, they counted against live queries.

**Fix.** Live queries are counted by themselves. Background work has the rest of the share, and its own rows count towards the half that may be borrowed. Rows that wait for the share do so in a queue for each kind.

**Test.** `background_work_is_held_to_the_share_and_leaves_all_of_it_to_live_queries`.

**Cost.** In an idle fleet, a backfill gets its tenant's share or half of the lanes, as live queries do, and no longer all of them.
