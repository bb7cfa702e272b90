# 6300. Workers had no huge pages

**Found by** a developer, who read `THP_enabled: 0` in the status of a worker.

**How it showed.** The kernels asked for huge pages and got none, so a model took up to 6% longer in a server than outside one.

**Cause.** The allocator's `no_thp` bans them for the whole process and its children, whatever a mapping is advised.

**Fix.** The kernels lift the ban while they touch their weights and tensors, and then set it again ([the figures](../6300-where-a-photos-cpu-goes.md#what-changed-here)).

**Test.** `a_ban_on_huge_pages_is_lifted_only_while_they_are_taken`. Whether Linux then has such a page to give is chance, so no test asks for one.
