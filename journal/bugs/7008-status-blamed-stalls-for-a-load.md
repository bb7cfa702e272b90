# 7008. `status` blamed stalls for a load

**Found by** an earlier round.

**How it showed.** Queries asked for a model that servers were still loading, and `status` advised a search for CPU limits and busy neighbours.

**Cause.** One cause, `stalled_server`, counts every query that had no working server.

**Fix.** `status` names stalls only if a frontend has seen one in that minute.

**Test.** `stalls_are_blamed_only_if_a_server_stalled`.

**Cost.** None.

**Left.** The cause keeps its name in refusals and metrics, which programs read.
