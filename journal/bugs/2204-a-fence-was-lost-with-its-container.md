# 2204. A fence was lost with its container

**Found by** an independent test of the operator's tools at 952d516f. A fenced server came back under the identities that Compose and the chart give it, and answered 17 to 93 rows wrongly.

**Cause.** Under Compose, a server's machine was its container's id. In the chart, a node with over a fifth of the pods is too large to fence, so the fence named one pod, and the next has another name.

**Fix.** Compose gives each server a host name. A fence on one server notes the machine's other servers. While the fenced one is absent, it passes to one newcomer there. To cover every newcomer would stop a fleet on one node at its next rolling restart.

**Test.** `test_so_it_does_when_that_is_replaced_under_another_name`.

**Cost.** If the wrong server is removed without `unfence`, a sound newcomer on its machine is kept out in its place. A newcomer that starts while the fenced server is still listed serves until that has gone, or a spot check finds it.
