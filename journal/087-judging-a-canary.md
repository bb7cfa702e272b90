# Judging a canary, and mirroring

*This entry's `benchmarks/canary.py` is in commit `bdabc1f`.*

**The problem.** A canary was promoted after ten seconds whatever it did. It should roll back if it fails or misses more than the old
version. But a fleet that stalls makes both versions miss, and a sound version that is rolled back at random is a fault too.

## The rule
Frontends count requests, and those with a refused row, for each version. They put the counts in their reports, so the verdict is one
more pure function of the store. To see how sound canaries behave, we rolled between the two demo versions 48 times, at 10% for 10 s,
in 12 runs of nine workloads (seeds 8511 to 8517 on 2aba847, 8521 to 8525 on 2f486b9; rows in
[087-canary.jsonl](data/087-canary.jsonl)):

```sh
.venv/bin/python benchmarks/canary.py workloads/storm.toml --seed 8511
```

Each fleet had three cores of a busy machine, so the old version missed anything from none to 99%. That makes it a hard test of the
rule, and no measure of tailcut. One more run (`crowded`, seed 8518) was lost when its bundle was replaced under it.

| Roll back if the canary's share of misses is | sound canaries condemned, of 48 |
|---|--:|
| higher than the old version's | 14 |
| higher by two standard deviations | 1 |
| **above 1.5 times the old share plus 0.1%, by three deviations, counting misses in bunches of four** | 0 |

The first two are worked out from each canary's last counts, and would do worse when looked at every second. The third really ran.
Its closest call reached 64% of the limit. I expected a canary to miss clearly more than the old version, having a ninth of the
traffic to group, and chose the 1.5 for that. It did not: the two shares were much alike. The margin stays, since a quiet fleet of
Kestrel's size, where small differences become significant, has not been tried.

What the rule needs, beside an old version that misses 0.01% (by arithmetic):

| the canary misses | 100% | 10% | 1% | 0.5% | 0.2% |
|---|--:|--:|--:|--:|--:|
| its requests until the verdict | 11 | 116 | 1,984 | 6,396 | 75,403 |

Kestrel's default canary gets 120,000. On real processes, a version that took longer than the deadline was rolled back after 16
requests, in each of three runs. Counts run from the last change of share, so a canary that has been sound for a day and then goes
bad is caught slowly.

## Three traps
- **Pinned requests.** Counting by version alone would let any tenant end any rollout, by pinning the new version with a `timeout`
  that nothing can meet. Only requests that name no version count.
- **A secured fleet's frontends may not write a model's record,** and `--manual` leaves no command running. So each frontend also
  judges its own counts, and stops sending to the canary. That works while etcd is down too.
- **Reports are revisions.** 200 frontends that each wrote every second would give etcd 17 million a day for a held canary. After
  half a minute they write every 30 s.

## The mirror
A new phase would make the record unreadable to release 0.1, so a mirror is a held canary at 0% with one more field. The copy leaves
after the client's answer, not beside it: it then cannot delay that query, and a refused query makes no copy. Only exact outputs are
compared, or the decoder's errors would be charged to the new version. A mirror reports and never rolls back, since how much two
versions *should* agree is for their owner to say.
