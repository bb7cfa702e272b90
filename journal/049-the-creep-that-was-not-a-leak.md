# A frontend's memory: steps, not a leak

**Problem.** Over a 30-minute soak the median frontend rose from 17.8 to 21.7 MB, and we did not know why.

## Finding it
The median of eight processes' resident memory hid everything. We followed each frontend every 15 s instead,
with its heap, the program's own pages and its open files apart. Between faults nothing moved by more than 0.3 MB. There were three kinds of step:

| When | Step | What it is |
|---|--:|---|
| A frontend is frozen for a second | 2.8 MB, in that one | Its clients open about 160 more connections, of 18 kB each, and keep them |
| Its member of etcd dies | 1.6 MB, in those that used it | Pages of the program, read in as the code to reconnect first runs |
| The first rollout | 0.3 MB | A second version |

The soak freezes one frontend in each round, so the median climbs as more of them have had their turn.

## Does it end?
We froze frontends 97 times in five minutes, about twelve times each, and then left them under load for
twelve more. Heaps in MB, the smallest to the largest, in one run:

| | at the start | after 1 minute | 2 | 5 | 17 |
|---|--:|--:|--:|--:|--:|
| Heap | 2.4 to 2.6 | 2.6 to 5.5 | 5.1 to 5.6 | 5.2 to 6.1 | 5.5 to 6.5 |
| Open files | 82 | 88 to 234 | 219 to 252 | 223 to 254 | 83 to 96 |

The first freeze costs a step, and the other eleven next to nothing. So a frontend's memory follows the most
connections that it has held at once, which `--max-connections` bounds. It stays when they close, since glibc keeps it for the next ones.

## What we left alone
We could take an idle connection's buffers away, and trim the heap [as servers do](043-memory-that-was-not-given-back.md). The first
risks dropping a request that is half read, and the second holds `malloc`'s lock against the thread that serves queries. We built neither,
for 3 MB. The soak now reports heaps and open files too.

**A wrong guess:** that it was the servers' trouble again, memory freed by rollouts and not given back.
