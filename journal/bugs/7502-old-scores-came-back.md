# 7502. A version's old scores came back, in three ways

**Found by** an independent test of the operator's tools at `ed0c19fc`. All three are gaps in [5152](5152-a-cut-off-server-kept-its-scores.md).

| How it showed | Cause |
|---|---|
| After `undeploy` and `deploy` of one bundle, a cut-off server gave a second exact answer, 0.001 from the rest. | The answers' numbers began again at 0. |
| After a restore, frontends used only the server that had missed it. The next `record-answers` then gave two answers. | The highest number won, and a restore takes numbers back, so one was used twice. |
| A server that could not fetch new answers served the old scores once the others had left. | It had heard the order, so nothing marked its copy. |

**The rule.** Which scores are right was inferred from a counter, though the store records it. Links now name known answers by their SHA-256, which has no order and cannot be reused for other bits.

- Each model's terms name the answers of its live versions, so a frontend that is cut off learns them from its servers.
- A server announces the answers that its copy has reproduced with the same bits, up to four.
- A frontend changes to the latest answers once any copy has them, or at once if the command found that a server had missed them. It never goes back unless the store does, and a new frontend begins with the latest (`dispatch/scores.rs`).
- A server drops its copy if a load for other answers fails at any stage, where that took a failure after the fetch.

Numbers from the clock would have mended the first. They fail the second, since a range of numbers with the same bits would then span the recording that the restore undid.

**Tests.** Five in `scores.rs`, `test_a_server_that_missed_an_undeploy_is_left_out_when_the_version_comes_back` and `test_a_server_that_cannot_fetch_new_answers_gives_up_the_old_scores`.

**Cost.** Terms have about 25 more bytes for each live version, and a server's announcement 85. If no server can read the bundle store just after `record-answers`, the version is refused until one can, even if its scores would have been the same.

**Left.** A fetch that hangs was left to [7104](7104-a-hung-fetch-of-answers-kept-the-old-scores.md). Servers of 0.6 name no answers, and are always used.
