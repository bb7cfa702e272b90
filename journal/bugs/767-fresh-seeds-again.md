# 767. Five thousand more fresh seeds

`random_faults.rs` was played with each client on 3,000 seeds from 7600000, and after [760](760-a-slow-network-kept-a-model-untimed.md) to 765 on 2,000 from 7700000. No promise was broken. Five seeds failed the check of recovery.

| Seed | Why |
|---|---|
| 7602861 | A bug, mended in [761](761-a-batch-that-did-not-end-drew-queries.md). |
| 7600938 | `parm` on servers that run batches misses 4 to 16% of each second for as long as it runs. |
| 7701398 | The model takes all of the deadline, and the fleet misses well over half with no faults too. |
| 7601588 | Three lanes in all miss about a seventh even under `plain`. One run of `coded` missed twice that for 15 s, as [907](907-redundancy-on-servers-that-slow-as-they-fill.md) tells. |
| 7700675 | `hedge` missed an eighth for 14 s after its load rose sixfold. Its servers had never been busy, and learn over 512 jobs how much they slow as they fill. Until they had, copies looked cheap. |
