# Background photos waited behind another tenant's

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** A tenant with a share of a tenth kept 400 large PNGs under way in the background, and another's background photos were refused.

**Cause.** All background work waited in one queue for the memory to be decoded into.

**Fix.** As for live work, a tenant waits for its own room first. So no more than one pool's worth of its photos is ahead of another's.

**Test.** `test_background_photos_do_not_wait_behind_all_of_another_tenants`.

**Cost.** Not measured. A tenant's background photos now wait for its own room, even if others leave theirs unused.
