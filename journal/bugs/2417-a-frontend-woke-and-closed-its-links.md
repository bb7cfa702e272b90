# 2417. A frontend woke and closed its links

**Found by** a run of the tests under pauses of the whole machine. Ten queries were `unavailable`.

**Cause.** A frontend that woke just before its servers counted the pause as their silence, and closed their links as stuck.

**Fix.** After a pause of its own of over half a second, it closes none for that reason for a second.

**Test.** `a_frontend_that_wakes_before_its_servers_keeps_its_links`.

**Cost.** A link that is really stuck is reopened up to a second later.
