# 6001. A slow server was probed while it answered queries

**Found by** adding up what each lane had run, in a simulation of `slow-servers`.

**How it showed.** Two slow servers of five spent about a fifth of their time on spare copies, and the fleet missed 3.1%.

**Cause.** A probe was due whenever a frontend had no job there, though the server's answers to queries showed its speed already.

**Fix.** Each such answer puts the next probe off. [6001](../6001-lanes-that-went-to-waste.md) has the figures, and five more faults of the kind.

**Test.** `a_slow_server_that_answers_queries_is_not_also_probed`.
