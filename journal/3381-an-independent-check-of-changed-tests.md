# 3381. An independent check of changed tests

**The excuse for a broken connection** ([3240](3240-a-switch-for-real-packets.md)) **was looser than is true.** The 2 s were counted back from the previous query. So a connection that was opened, or carried a whole query, within 2 s of a restart could break unblamed at any later time. Now the frontend must have been dead or cut off after that query was due. The test's sound connection is now used 1 s after the restart, in place of 3 s. Six seeds of kills, cuts and loss broke 145 queries' connections, with no violation. A cut alone still excuses, since a frontend may close an idle connection unheard.

The other changes were read, and not run.

| Change | Verdict |
|---|---|
| The relay's test of delayed bytes is gone | Sound: the delay is gone, and tests of real links check delay and order. None checks jitter. |
| The test of zones is skipped without namespaces | Weaker on such machines, and silently. |
| Three tests of 0.3's commands on our store are gone, in `8de4704b`, whose message does not say so | They have no successor. That is allowed only as 0.3's commands are no longer supported. They were not repeated with 0.5's. |
| A canary timed on a quicker server has 4 rollouts in place of 24 | Weaker against chance, and the retiming that it tested is gone. Each rollout also bounds the evidence, and simulated rollouts cover chance. Accepted. |
| The crashing input's test waits until every frontend has the flag, not just the store | **Weaker.** It no longer covers a copy that comes before the news does. The bound of four holds only once the reports have passed. |
| `a_pause_is_no_part_of_the_mean...` is gone | Sound: so is its code. |
| The canary that misses most requests | Stricter, but for `[500, 500]` with no old traffic, whose verdict changed by design. |
| One arithmetic for a version of 0.5 | Stricter: the answer must outlast every server. |
| The saturating sum has a float output; a wiped etcd's advice comes from `deploy` | As strict. |
| The greeting's version, and the field that is damaged in `models` | They follow the formats. The second no longer damages known answers. |
| The capacity search | Stricter: more targets, with noise. |
