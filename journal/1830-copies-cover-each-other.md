# 1830. Copies cover each other

`test_a_frozen_server_costs_no_copy_of_a_new_input_its_answer` got a 504 once [equal rows shared three jobs](1821-jobs-under-way-count-like-reports.md).
We took it for a rare failure of a row that waits on another's job. It failed in 36 runs of 36, and a row with a job of its own was in as much danger.

Of four equal rows, the first had a job and a seat, the second a job and no cover, and two waited. An output went only to those that were waiting just then. That left out:
- a row whose own job was on the frozen server;
- one whose turn came too late for a job, and so was refused while a copy's job ran on;
- one that had moved from its request's copies to its tenant's, as a slow model's input came under suspicion;
- one that another request's answer had freed to run alone, with no time left for that.

A query that gives up its cover for its copies must be covered by them. So the first output now answers every query of that input and tenant that has asked for one of the shared jobs, in any request. None is given up while such a job is under way, unless the input is in quarantine.
We did not give the seats back instead, since a harmful input would then reach more servers. A model that draws random numbers still shares no output.

| Failed | Before | Now |
|---|--:|--:|
| The test, unchanged, up to 30 at a time on five cores | 36 of 36 | 0 of 30 |
| The same case on a simulated clock, by seed, moment of the freeze, and how well the model is timed | 149 of 240 | 0 of 240 |
