# 2006. A confined tenant was left no server

**Found by** an independent test of the core. After four backends had each been restarted, the smaller tenant was confined to one. When that server was stopped or paused, it lost all of about 250 queries while three others had room.

**Cause.** Its choice of servers stood for 50 s whatever became of them, and could include silent ones.

**Fix.** A choice is made again once it has lost a server other than by a crash under that tenant's jobs. Silent servers are not chosen, and a tenant keeps at least two of four or more.

The first attempt did not count a crashed backend again when it came back, and the tenant still lost every query when that server stopped. With that mended, the worst stop cost it 12% of 4 s, just after the restarts.

**Tests.** `a_blamed_tenant_gets_other_servers_for_those_that_stop_or_stall`, and the one after it.

**Left.** Backends that restart in turn still get the smaller tenant confined, and it lost a fifth of its queries meanwhile.

**Cost.** In a fleet of four to seven, a harmful tenant can crash two more backends where it could crash one.
