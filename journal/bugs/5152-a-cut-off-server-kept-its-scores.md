# 5152. A cut-off server kept the scores that `record-answers` had replaced

**Found by** an independent test of the operator's tools. Release 0.6 has it too.

**How it showed.** One of three servers lost etcd as the command ran. For 10 s, up to a quarter of the exact answers had the old scores, up to 0.99 from the others. Spot checks then suspended that sound machine.

**Cause.** A link named a version by its digest alone.

**Fix.** A version's known answers are numbered. Ahead of its offer, a server announces the range of numbers over which its copy has had the same bits. A frontend leaves out any copy whose range ends before another's begins. The announcement is JSON, so the wire's versions are as they were.

| Option, all weighed by reading | Why not, or why |
|---|---|
| Name the answers in the epoch | Servers announce an epoch 2 s late. A frontend would refuse everything meanwhile, or mix the scores if a load is quicker. |
| Use only the servers with the highest number | If no score changes, the first server to load would take all the traffic. |
| Have a frontend remember the highest number | A restored backup has a lower one, which would then never be served. |
| **Compare the ranges of the links that are up** | Chosen. It needs no clock and no store, and never leaves out a version's last server. |

**Tests.** `test_a_server_that_missed_record_answers_is_left_out_until_it_is_back`, and `..._goes_on_if_no_score_has_changed`.

**Cost.** An announcement has about 75 more bytes for each version that was recorded again. A server that started after the command cannot tell whether the scores changed, so it keeps a cut-off one out in either case.

**Left.**
- A frontend with no link to a server that has the new scores still gets the old ones. `test_a_server_that_is_cut_off_gives_no_scores_that_record_answers_replaced` stays an expected failure for that.
- Nodes of 0.6 neither send nor read the numbers.
- The numbers begin again if the stored answers were lost, or 0.6 recorded them. A cut-off server can then look as new as the rest, or newer.
