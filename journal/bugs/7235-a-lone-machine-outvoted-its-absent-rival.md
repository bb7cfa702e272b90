# 7235. A lone machine outvoted its absent rival

**Found by** an independent test of the checks at `ed0c19fc`.

**How it showed.** Two of a wrong machine's servers missed its tie with a sound one. While that restarted, they cleared their neighbour. The sound machine was then suspended, and every answer was exact and wrong.

**Cause.** A majority counted if none of its *servers* was disputed, whatever their machine.

**Fix.** In a dispute between machines, a party's other servers are parties too. [7225](7225-a-disputed-machine-answered-alone.md) has that through the store, and this holds without it.

**Test.** `a_machines_other_servers_do_not_settle_its_tie_while_its_rival_is_away`.
