# 2008. Any node could fence a server, and any frontend could lift that

**Found by** a review of what SECURITY.md admitted at 5ad347da.

**Cause.** A server took verdicts from any certificate of the cluster. Lifts lay in the list of fences, which every frontend may write.

**Fix.** A server takes verdicts only from a certificate with the name `frontend.tailcut`. `unfence` records its lifts under a key that only the admin token can write, and frontends believe no others. They write back any fence that vanishes without one ([2002](2002-evidence-died-with-its-frontend.md)).

**Test.** `tests/test_fence_rights.py`.

**Cost.** One more watch for each frontend. Frontends undo an `unfence` of release 0.4.

**Not fixed: a frontend's key can still take out more than a fifth.** Readers could cap the fences that they honour, but that key could name each version in a suspension instead. To cap suspensions too would let a proven wrong server answer, in any fleet of under five and wherever many fail together ([2001](2001-servers-that-differed-served-on.md)). A reader cannot tell those records from forged ones, since all frontends share one identity and servers sign no outputs. We kept the promise that protects the answer. Signed outputs, with a key for each node, would allow both.
