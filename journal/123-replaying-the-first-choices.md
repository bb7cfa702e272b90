# Replaying the first choices

*This entry's `benchmarks/history.py` is in commit `bdabc1f`.*

## The problem

Entries [15](015-the-baseline.md), [20](020-routing.md), [21](021-noticing-stalls.md), [22](022-when-to-rebuild.md) and [27](027-the-rivals.md)
give means with no raw rows, and most give no seeds. Git's history has neither, and has a commit for only four of their losers.

## What we did

The simulator replays exactly on any commit. So `benchmarks/history.py` builds the commits of that day, makes a
one-line edit for each loser that can be had by one, and plays seeds 12201 to 12203. The 150 rows are
[`123-history.jsonl`](data/123-history.jsonl), and none has a violation. Each entry now ends with what was kept and the new means.
The edits are our reading of the entries, and need not be the ones that were first tried.

## What it showed

The choices of routing cost, heartbeat rate, holding and rivals all come out as they did. Four figures did not come back:

| entry | then | now |
|---|---|---|
| 20 | A least subset of 8 misses 17 times as much of `uneven` as 16 does | The same. At 30, `storm` misses 2.5 times as much. |
| 21 | With no heartbeats, `storm` misses 0.054% | 0.24% |
| 22 | The baseline reconstructs 0.24% of `calm` | 0.05% |
| 27 | The greedier hedge misses 0.11% of `slice` | 0.14% |

Only the first bears on a choice: on the code that was committed, nothing here shows that 16 beats 12 or 8.
We cannot say why for certain, which is the reason to keep rows and commit losers.
