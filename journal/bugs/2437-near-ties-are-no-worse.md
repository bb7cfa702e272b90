# 2437. Near ties are no worse than in 0.4

**Raised by** a review of [2237](2237-one-near-tie-ended-sampling.md): might a tie now leave with the backend's label, where release 0.4 corrected it?

We gave a backend that decides every tie otherwise ten rounds of 110 ordinary queries, a tie, and 1.5 s later another tie. The model gives only a label, and is too slow to be compared in spare time.

| Server | First ties that left wrong | Second ties |
|---|--:|--:|
| Release 0.4, by default | 10 | 0 |
| Now, with `--backend-sampling` | 10 | 0 |
| Now, by default | 0 | 0 |

So sampling does what 0.4 did, and nothing was changed.
