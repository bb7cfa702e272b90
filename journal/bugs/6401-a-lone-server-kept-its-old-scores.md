# 6401. A lone server that was cut off kept the scores that `record-answers` had replaced

**Found by** an independent test of the operator's tools, and left open in [5152](5152-a-cut-off-server-kept-its-scores.md).

**How it showed.** The command succeeded, and a frontend whose only server was cut off from the store went on giving the old scores.

**Cause.** New answers withdraw the old scores, but the command did not see that through, as other withdrawals do. Only another server could tell a frontend.

**Fix.** The command waits up to 5 s for the version's servers to hear of it. If one has not, it writes the answers' serial into the version's record, and so into the epoch, which it pushes to that server. A frontend that has the serial from either end uses no copy from before it, unless some link has reached it. Then the ranges of 5152 decide, as before.

| Not chosen | Why |
|---|---|
| Write the serial with the answers | Every frontend would refuse the version until its first server had fetched them, even if no score changes. |
| Have the command work out whether scores change | It cannot, if the servers have other libraries than its own machine. |
| Have the push unload the version | A cut-off server whose scores are the same would be lost for nothing. |

**Test.** `test_a_server_that_is_cut_off_gives_no_scores_that_record_answers_replaced`, with the frontend in reach of the store and not. It was an expected failure.

**Cost.** A sound fleet pays one round of reports for each live version. With a server that is absent or cut off, the command takes 5 to 20 s more for each. A version whose only servers are cut off is refused, even if its scores would have been the same.

**Left.** The old scores last until the command ends, or for good if it is killed in those 5 s and not run again. A frontend and a server that the command cannot reach go on, and it warns of them. Nodes of 0.6 do not read the serial, and its commands drop it.
