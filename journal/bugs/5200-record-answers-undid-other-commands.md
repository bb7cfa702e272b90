# 5200. `record-answers` undid the commands beside it

**Found by** an independent test of the operator's tools at db498c4a.

**How it showed.** A model that was undeployed while `record-answers` ran came back, and a version that nobody had ordered served. Beside a `deploy` to another bundle store, both commands succeeded, and the record named known answers that its bundle store did not have.

**Cause.** `record-answers` listed the versions once, and stored each with the whole of `deploy`, which makes a missing model anew. `deploy` copied the answers that it read before its upload, and stored whichever the record had afterwards.

**Fix.** A command changes only what it names, and only if that is as it read it.

- `record-answers` reads each version when its turn comes, uploads only the answers, and replaces that one entry if it is unchanged. Otherwise it begins that version again, or says that it was undeployed.
- `deploy` uploads again if the version's entry changed during its upload. With no `--bundle-store` it leaves a stored version where it is.

The other commands decide inside their transactions, but two more had this mistake:

- `deploy --if-new` looked before its upload, so it could bring back a model that was undeployed meanwhile. It now looks at the write.
- An `undeploy` that was killed between its last two writes left a live model marked as undeployed, and deploying it again did not clear that. A merge of two orders would then have dropped the model. On etcd those are now one write, and any write of an open model's record clears the mark. `deploy --refill` skipped that write if the record was otherwise unchanged, which a later independent test found.

**Tests.** `tests/test_overtaken_commands.py` runs the other command while an upload waits.

**Cost.** A `deploy` that is overtaken uploads twice. `record-answers` no longer uploads the bundle.
