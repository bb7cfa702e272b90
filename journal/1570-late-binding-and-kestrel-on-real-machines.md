# 1570. Late binding and Kestrel on real machines

## The questions
One machine cannot answer either, since it has neither the cores nor a real network. Both were written down, with the order of the runs, before any machine was started.

**A. Does [late binding](1440-late-binding.md) hold across real machines?** JPEGs and EfficientNet-Lite2, 4,200 a second on 120 servers of one lane, within 60 ms. Release 0.3 (`7f21f53`) had missed 17% to 25%, and the goal is 0.5%.
Seeds 15701 to 15703, each on this release and then on 0.3. If the fleet is over 95% busy, or the model takes over two thirds of the deadline, one more pair runs at 80% busy with a deadline of 2.5 inferences.

**B. What does `kestrel` miss?** Release 0.3 had missed 2.4% to 3.4%, the goal is 0.1%, and the [simulator](1500-gray-servers.md) predicts about 1.4%. Seeds 21871 to 21873, in the same turns.

[1731](1731-kestrel-before-workers.md) has the tables, and [these rows](data/1731-kestrel.jsonl) all 16 runs. None had a violation, a broken connection or a crash. Figures are missed %.

## A: the first run found a defect
It ran `b0340ba8` on quick machines, where the bare runtime took 11 to 19 ms, and 14.5 at the median. A job took 18.6 ms of CPU under load, so the fleet was about 65% busy.
It missed 2.6, with a floor of 0.017. Frontend machines lost 2% of their CPU at the median and 8% at worst, and racks 2% and 19%. The causes were `server_queue` 45%, `no_room` 29% and `slow_model` 15%.

**Servers turned away 61 rows for every 100 queries,** where one machine had shown 3 or 4. A query sent 1.8 rows, or 359 kB. A lane that was reported free got a row with no reservation,
and over a round trip of 2 ms or more its other frontends had the same idea. We stopped the series there, with no run of 0.3 beside it. `30bf78b9` reserves such a lane first.

## A: the series
**Giving the machines back cost us the comparison.** The next ones were half as quick: the bare runtime took 20 to 42 ms, and 27 at the median, and one frontend's machine lost 64% to 72% of its CPU in every run. We kept it.
By the bare runtime the fleet was a little over 90% busy. By the servers' CPU time over their jobs, 37 ms, it was 130%. That is a mean, with smaller jobs and the servers' own work in it, and we sized the further pair by it.
That pair ran after the first seed, and we added `b0340ba8` to it to see what the mend gains by itself.

| 2,600 a second, 93 ms, one run each | Missed | Without that frontend | Rows a query | Turned away, per 100 queries | Median ms | Causes |
|---|--:|--:|--:|--:|--:|---|
| `30bf78b9` | 9.6 | 1.4 | 1.23 | 9 | 53 | `client` 53%, `no_room` 20%, `frontend_pause` 10% |
| `7f21f53` | 13 | 5.8 | 1.81 | 59 | 56 | `client` 43%, `frontend_pause` 16%, `server_queue` 15%, `slow_model` 11% |
| `b0340ba8` | 23 | 16 | 1.25 | 16 | 70 | `no_room` 35%, `client` 22%, `server_queue` 22%, `frontend_pause` 13% |

The later two had more starved frontends, so compare those that lost under 5%: they missed 1.0 to 1.5, 1.5 to 4.1, and 10 to 13. **Before the mend, late binding was worse than release 0.3 here.**
We suspect that its 32 reservations left granted lanes idle for a round trip each, which the mend also changed, but we did not count them.

At 4,200 a second, a query sent 0.70 to 0.74 rows against 1.9 to 2.5, and one in a hundred was turned away against 87 to 140. That bought little: 58, 58 and 66 against 67, 62 and 64.
Servers ran 0.64 to 0.68 jobs for each query, and only 0.34 to 0.42 were answered in time. A fleet that wasted nothing would have missed about a quarter. We did not trace the waste.

So the goal of 0.5 is missed, and the question is half answered. Rows now cross the network about once. Whether the mended code reaches the goal on machines that can carry the load is not shown.

## B
`b0340ba8` missed 0.080, 0.26 and 0.28, and `7f21f53` 2.0, 1.2 and 0.49. The goals were 0.1 and a tenth of the old release's. Only the first pair meets them, and it had the most unequal noise.
The simulator's 1.4 was fitted to noisier machines, so these runs do not test it. The old release's machines lost more in each pair, and we cannot tell chance from its greater use of CPU.

| A frontend's machine lost (cases) | under 5% | 5% to 10% | 10% or more |
|---|--:|--:|--:|
| `b0340ba8` | 0.024 (26) | 0.17 (13) | 1.1 (6) |
| `7f21f53` | 0.092 (12) | 0.29 (14) | 2.6 (19) |

Two of the 15 machines had 64% to 90% of each run's misses. A query took 215 to 228 us in a frontend, against about 260, but 400 to 415 us in servers, against 350 to 360.

**A cold start is worse than the measured minute.** The warm-up is not counted, and its 5 s missed about 0.8%, 3% and 5%. The frontends refused 1,052 to 2,641 good inputs as `quarantined`, all but two of them then.
Release 0.3 refused 384 to 6,985. We suspect that overdue jobs earn strikes while 950 new nodes take their full load at once, and that repeated inputs multiply them.

## A power cut
One machine held etcd 3.4.23 and the bundle store. Its power was cut within 0.4 s of `deploy` (`b0340ba8`) confirming Lite2, in a way that drops whatever was not synced. A file that we had written after the confirmation, as a control, was gone.
The version was still in etcd, and its four files had their digests. A new server with an empty cache loaded it, and a photo got the label and top score that another machine gives.
This was one cut, with one member. The simulated disk saves all creates and renames at any sync, so it would not show a folder that was never synced.
