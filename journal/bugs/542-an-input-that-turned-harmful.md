# 542. An input that turned harmful was trusted for ten seconds

**How it showed.** Sent once a second [just after an answer](253-copies-each-had-three-servers.md), it ended 16 of 16 servers.

**The cause.** An answered input earned no strike at all, so that a popular one would not be refused whenever servers fail.

**The fix.** Servers that are lost with it are counted all the same, and any answer clears the count. At three, its trust ends and it has one more try, with its copies waiting for that.
Jobs that left before then earn nothing more, the count is not shared between frontends, and it keeps its try if the whole fleet has gone. So an outage does not add up to a quarantine.
The cost is that a good input is refused for 10 s if four servers die under it in turn, with no answer between.
A burst of copies that leaves before the third loss is still not bounded. That would take making a popular input's queries wait for each other, as if there were a cache.
We tried that in the core's harness. It bounds the burst, but `a_popular_input_is_answered_at_once_after_servers_have_died_under_it` then fails, and a load test with one image would measure three jobs at a time. So it was not kept.

**The test.** `an_input_that_turns_harmful_just_after_an_answer_harms_four_servers_at_most` in `crates/core/tests/frontend/copies.rs` was expected to fail, and now passes.
The next test shows the burst, and is expected to fail. The one after holds that outages cost a popular input nothing.

**The attack.** The review's scripts for harmful inputs and for good ones in quarantine were run again on real processes, and show no bug. Nothing new was tried.
