# 4521. A query counted on servers that then left

**Found by** `test_two_that_differ_with_no_third_raise_an_alert`. With eight copies on four cores, it failed in 2 of 99 runs. We then had each task log its jobs and what every server was at the time, and printed that with its refusal. Five of 129 runs failed, and their logs all showed the same state.

**Cause.** The third server's vote puts the wrong one out. The sound one of the first two is still disputed over another input, until that vote is taken again. A disputed server is avoided while as many others serve, so three servers become one at a stroke. A query that had been to that one had nowhere to go, with nearly all of its 20 s left:

- **`overloaded`:** the third server had turned it away. A job accepts only a short queue while other servers remain to be tried, and those had now gone.
- **`unavailable`:** the third server had answered it while it was itself disputed, for some milliseconds. That output waited for a second server's word, and its server counted as tried.

Both [earlier guesses](4403-two-tests-that-failed-at-times.md) were wrong. No tries had run out, and no server was reloading. [2412](2412-a-refusal-during-a-vote.md) mended only the case in which the query's own server leaves.

**Fix.** If a task finds no server, and fewer serve than when its last job left, it asks again those that were only full. A server that is no longer disputed may be asked again too. The first rule also covers a server that dies or drains meanwhile.

| Option | Why not |
|---|---|
| Use the kept output once its server is cleared | A server is also cleared when a reload has mended it, and the output may be from before that. |
| Send to an avoided server as a last resort | One log showed that server tried already. |
| Always ask full servers again | In overload it would repeat jobs that a server has just refused at their longest patience. |

**Cost.** Patient jobs now count the servers as they leave, which other jobs did already. We did not measure that.

**Tests.** `no_query_is_refused_while_a_third_server_settles_a_tie` plays 600 seeded orders of events, and failed at its 83rd. `a_query_goes_back_to_a_server_that_had_no_room_if_the_others_have_gone_meanwhile` failed too. The first test is unchanged. With eight copies on four cores it then passed 177 runs of 177, against 221 of 228 before.
