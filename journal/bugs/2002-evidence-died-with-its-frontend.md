# 2002. Evidence against a server died with its frontend

**Found by** a review of the tests that were deleted before 5ad347da, and shown on real processes. An outvoted server answered wrongly again once its accuser had died, or when it restarted at another address. A test of the operator's tools found that restoring an older store lifted a fence.

**Cause.** Nothing was stored until a recheck had failed, and a recheck knew its server by address. A frontend also took each stored list for the whole truth.

**Fix.** The list of fences now holds accusations too, by name and machine. One covers any server that joins its machine later, but not those that were there already. The frontend waits up to 2 s for that record before it orders the reload, which may end the server. Each frontend merges the stored list with the last that it knew, and writes back what is missing. Only a lift removes a fence.

The store must hold no input, so the server keeps that. Another frontend asks for it with two messages that release 0.4 ignores, and finishes the recheck. Half of a recheck's id is a hash of the input, so a faulty server cannot hand back another.

**What failed.** We wanted the input to go with the first notice of a dispute, so that a tie could be taken over too. A server of 0.4 takes that message for a verdict, and leaves service. A frontend that took over also ordered a second reload, which counted as a second fault and cost a minute.

An independent test found two more faults in the first version. A frontend dropped a recheck when its version went, so a sound server stayed disputed after a rollout and back. And an accusation followed a name to another machine, where passing would have cleared the wrong one.

**Tests.** `tests/test_disputes.py`, and `records/fences/tests.rs`.

**Cost.** Two or three writes to the store for each dispute. If the input is lost with both processes, or the frontend stops during a tie or the recheck of a server of 0.4, a sound server needs `tailcut unfence`. A restore that is followed by a restart of every frontend before any has read it still loses the fence.
