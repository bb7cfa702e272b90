# Going back, going ahead by force, and which model has `/classify`

An attack from outside found these three. We reasoned the choices out, and built only those that we chose.

**A rollback could wedge.** Undoing a finished rollout was an ordinary rollout, so it waited for more than half of the servers that were
there when it began. If they had died, or a move had taken the model off them, it timed out after five minutes and was recorded as a
rollback, after which `rollout rollback` did nothing. One server that could not load the old version had the same effect. Now, after the
usual 20 s of patience, going back needs most of the servers that are present, and a failed attempt leaves the record as it was.
Switching at once was the alternative. Servers may have dropped the old version, so that would turn a poor model into an outage.

**`promote` promoted a version that agreed on 0 of 200.** It now needs `--force` below 80%, and so does `rollout canary`, which would
otherwise end the mirror and forget its counts. Copies that failed count against it. The figure is a judgement: the demo's two versions
pass it, and a wrong label order or normalisation should not.

**A second model turned `/classify` into a 404.** Each model's record now has a rank, and the URL goes to the lowest. Letting each frontend
remember its first model would not survive a restart, and a setting would help only those who knew of it beforehand. Models that release
0.2 deployed all have rank 0, so several of those still get the 404 that they got before.
