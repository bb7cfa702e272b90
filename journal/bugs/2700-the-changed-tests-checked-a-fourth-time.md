# The changed tests, checked a fourth time

**Found by** an independent review of every change to a test from 98de17ee to 11ee8e25. It ran the old forms of the Python tests once, and read the rest. None asserted nothing, or a wrong answer. Five were looser.

| Looser | Now |
|---|---|
| A secured fleet's `status` was tried for 60 s after any failure, which would hide a panic | It is tried once more, and only if etcd gave no answer in time |
| The audit restarted any member of etcd that ended after a wipe, in silence | Once, only for the panic of [2553](2553-the-audits-etcd-heard-its-old-leader.md), and it says so |
| Two tests of bare models became expected failures, and one stopped checking its manifest | The wrong answer is fixed (2680). The new bare classifier's scores remain an open bug |
| Two tests of canaries skipped the check of their tensors | Only the one that changes its input does |
| A harder case of a rollout with cut-off servers replaced the first | Both run |

The drills that allowed an answer within 5 s of a backend's crash are strict again too (2601).
