# The audit's etcd heard its old leader

**Found by** the medium audit at 50fda1c1, on 11 cores, with seed 293632316.

**How it showed.** After the last wipe, one member of etcd never came back. It had panicked at once, as it was told to commit entry 4,449 of a log with three.

**Cause.** All members had been killed, so that message was the old leader's. We infer that the audit's own starved relay still held it. The new cluster has the old one's id. No part of tailcut is involved.

**Fix.** The audit starts such a member again, within the same 90 s. A new cluster token would also do, but nodes could then tell the wipe by it, which makes the scene easier.

**Test.** None. We did not provoke it again.
