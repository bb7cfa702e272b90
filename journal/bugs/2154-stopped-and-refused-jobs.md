# 2154. Jobs that were stopped or refused without end

**How it showed.** Independent tests of the core at 5ad347da found three things. A background query whose tenant was refused was sent 27,000 times in 5 s. A trickle of a quick model's queries kept a slow model's jobs from ever ending. And a slow model made a quick one miss, most of all from another frontend.

**The causes.**
- A job that yields counted no collision, so a grant and a refusal could loop. That is also why the rule of 1831 never ended in the simulator, whose network can take no time: it exempted more jobs from the count.
- A server reported changes only to frontends whose own last job was slow. Those of a quick model never learnt where slow jobs ran. They also capped a stopped job's loss at the quick model's time, so they spared none.
- A frontend made way only for queries that it saw itself.

**The fix.** Every refusal counts, and after six a job that yields backs off. A slow job is reported to every frontend, and its whole age counts against stopping it, so queries keep stopping the youngest. A backup, a parity query or a wish to spread a group stops no job that has run for 16 times its own length: with real servers, those still starved a slow batch. A model on the same servers that only other frontends may be using is taken to have the default deadline. With those, the rule of 1831 is back with its two tests, and the simulator's tests end.

These are simulated, on three servers of one lane, with a 0.1 ms model beside a 100 ms one that has a second.

| Missed, % | Quick | Slow, in the background |
|---|--:|--:|
| Before | 0 | 88 to 100 |
| With reports, and a job stops yielding after three stops while most lanes are free | 0.09 to 0.21 | 0 |
| With reports, and age only breaks ties | 0 | 5 |
| **With reports, and the whole age counts** | under 0.1 | under 1 |

With real servers a sixteenth of the age was still too little: a wait of 1.5 ms behind another quick query outweighed 24 ms of lost work, so few jobs grew old enough to be spared. Beyond the query's own time, the age now counts in full. A quick model's spot check yields too, where it would stop a job.

We dropped the second row, since it lets background work cost live queries.

An independent test of the fix found that a query which made way waited for background work too, and 9 of 20 were refused. Background jobs now yield to such a query.

**The cost.** On six servers, a slow model with 45% of them misses 0.1% to 0.6% where it missed none. The quick one misses up to 0.04%, where it missed 0.3% to 1.2%. A slow model with a long timeout reserves each lane if any other model shares its servers, which takes a round trip.

**What is left.** Two frontends can take the last two lanes at the same moment. With live slow queries on those three servers, the quick model misses 0.1%, where it missed 2.2%. `known_issue_two_frontends_do_not_take_the_last_two_lanes_at_once` is expected to fail. On three real servers, 24 rows of a 130 ms model are now answered beside 300 quick queries a second, but take 5.1 to 6.8 s, against 1.1 to 1.4 alone. On a crowded machine they still missed 8 s once. Simulated jobs of 2 s miss four times in five, and five in five before spot checks yielded. We did not trace what stops them, and `known_issue_nor_do_they_keep_jobs_of_seconds_from_ending` is expected to fail. A fleet of one lane has no job to spare, and does background work only between live queries.

**The tests.** `crates/core/tests/frontend/neighbours.rs`, and `a_background_job_that_is_granted_lanes_and_refused_…` in `waiting.rs`.
