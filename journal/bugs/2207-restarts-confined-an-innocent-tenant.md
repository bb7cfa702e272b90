# 2207. Backends that restarted in turn got an innocent tenant confined

**Found by** an independent test of the core ([2006](2006-a-confined-tenant-was-left-no-server.md)).

**Cause.** A lost backend counted against the smallest tenant with a job there, for ten minutes, though another backend had since answered that very query.

**Fix.** A loss is forgiven once all of that tenant's queries that were there have had an output. A harmful input never gets one.

**Test.** `backends_that_restart_in_turn_get_no_tenant_confined`. The three tests of a blamed tenant that `0e2cb806` deleted are back, with backends in place of servers. Their three losses now come under one query, since three that were each answered would be forgiven.

**Cost.** A look at the tenant's 16 latest losses for each answer, of which there are usually none. A query with no time for a second job still leaves its blame.

## What a frontend cannot prevent

Several different harmful requests of the only tenant can still crash every backend. A new input's harm shows only when it runs, so a backend that is kept from it is kept from all of that tenant's new photos, and serves nobody. For the largest tenant on busy servers, the same reserve is capacity that its ordinary traffic lacks. The two cases of copies were tried in [542](542-an-input-that-turned-harmful.md) and [544](544-copies-at-several-frontends.md), and we found nothing new to try.
A server could answer from its CPU while its backend is down, which would end the outage though not the crashes. That was not built here.
