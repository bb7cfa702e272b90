# A checker that trusts only what clients saw

**The problem.** A wrong reconstruction looks like a right one: ten plausible scores. Even correct decoding sometimes
changes the label, so accuracy cannot tell a rare cross-group or mixed-version decode from bad luck.

## Options
| | |
|---|---|
| Assertions in the frontend | They share its beliefs, and so its bugs. |
| Compare labels with the model's | Blind to anything rarer than the code's own errors. |
| Have frontends log the tensors they decoded | Checks the subtraction, but not where the tensors came from. |
| **Log only the members' ids, and compute it all again** | Chosen. |

The checker takes each member's image from the clients' own record, runs the answer's version on them, encodes, runs the
parity model and decodes. A frontend that used any other output cannot match, whatever it logs. So each planted bad decode in
`lab/bench/tests/checker.rs` comes twice: once with an audit log that owns up, and once with one that hides it.

It is a pure function of records, so a run can be checked again later (`tailcut check`), or in parts from several hosts.

## Cost
Direct outputs are computed once for each image and version, so only reconstructions cost an inference each. One record of
1.95 million queries (149 MB; an overloaded run, with 34,000 reconstructions on time) took 1.4 s and 355 MB to check, on
24 busy cores.

## Where the lines are drawn
- **Late is not a violation.** The machine can pause the frontend or the client at any moment, and the record cannot say
  which. Late answers count as missed, and their content is checked like any other.
- **Silence is never excused.** Excusing a missing response because its frontend had been frozen would
  hide a query dropped on waking. Instead the runner wakes and reconnects every frontend after the last deadline, and waits.
- **A broken connection needs a fault on that frontend** while the query waited, or in the 2 s before: a restart takes time.
- **A node that exits by itself** is reported under `crashes`. A server's crash breaks no promise, but tests allow none.

## What it cannot see
- It uses the bundle's own encoder and decoder, so a bug in those would be repeated. `tests/test_eval.py` covers them with
  a linear model, whose right answer is known.
- The audit log has only groups that were decoded. "No query in two groups" is checked among those.
- An exact answer from the wrong query passes if both queries sent the same image. It is then also the right answer.
