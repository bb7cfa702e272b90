# Fixes to the store and its orders, held back

[The patch](2066-fleet-fixes.patch) puts a checksum on every durable value, carries out a second start's plan, goes back without lost nodes, holds a frontend to what any server has told it, and mends short and replaced admin tokens.
It is not applied, because it has not yet passed the whole suite.
