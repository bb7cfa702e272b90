# A floor under agreement

## The problem

The only floor was four fifths of what training had measured, so a bundle that had always been useless
could never fall below it. On release 0.1 we stopped training after one step: 9.2% agreement, no word
from `train` or `status`, and under a freeze two reconstructions were served. An audit had found the
same at 3%.

## What we chose

The floor is 60%, or four fifths of the held-out figure if that is more. The second part stays because a
fall from 95% to 65% is a shift that [the operator must hear of](050-catching-a-shift.md).

| Below it | Parity | It recovers |
|---|---|---|
| Held out | Never sent | By training again |
| Live | Not sent, but for trials | When a trial passes |

Release 0.1 went on sending parity while it withheld reconstructions, and so saw at once when they were good
again. That spent the whole spare on nothing, just when exact copies needed it. With no parity there is
nothing to check, so now a frontend rests, and then sends parity for 128 groups that it checks and
does not serve. The rest starts at 5 s and doubles up to 5 minutes. At 600 queries/s a trial every 5 minutes
is 128 parity queries in 180,000, or 0.07% more work. The price is that after a long shift, reconstructions
may come back 5 minutes late.

`train` still writes the parity model of a bundle below the floor, since the floor is the frontend's
flag, and `tailcut eval` should be able to show what is wrong.

`status` has two sources. `deploy` puts the held-out verdict in the version's record, so it shows before any node runs.
Frontends report which versions they withhold, by name only: a figure would rewrite their key in the store every few seconds.

Tests: `tests/test_floor.py` and `tests/test_drift.py`.
