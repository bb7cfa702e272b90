# 2007. An address kept its old machine's fences

**Found by** an independent test of the operator's tools. A server that started on a fenced machine at a sound server's address gave about 80 wrong answers. A sound one at a fenced server's address was told that it was fenced, and stayed out.

**Cause.** Frontends match fences to addresses by the members' records. A server offers its first model up to 10 s before it writes its record, and the dead one's stood in meanwhile.

**Fix.** A server states its address and machine on each link. A frontend takes none of its offers while it lists that address for another machine.

To compare process ids would be stricter, but a server that restarts while the store is down could then never serve.

**Test.** `test_an_address_that_moves_has_its_new_machines_fences`.

**Cost.** A server whose address has moved serves only once it has joined. Servers of 0.4 state nothing, and are used as before.
