# 5251. A withdrawn version answers while the other loads

**Found by** a comparison of the documents at db498c4a. It is still open.

**How it shows.** The old version has left the servers' memory, and an operator rolls back. The withdrawn version answers until the old one has loaded. If that cannot load, it answers until the rollback is given up, and afterwards.

**Cause.** A rollback of a finished rollout is a rollout, and begins by loading. Frontends that have heard of it keep to the serving version meanwhile, on purpose.

**Two promises conflict.**

1. A version that was withdrawn stops answering within about 2 s.
2. No traffic moves until the fleet has loaded the version, and the switch loses no query. If the load fails, the serving version stays.

Take a query that comes 3 s after the order, when no server has the old version, and whose deadline ends before any will. Only the withdrawn version can answer it. An answer breaks the first promise, and a refusal breaks the second. To keep both, every earlier version would have to stay in memory on every server, even one that has just started.

| Choice | What is lost |
|---|---|
| Answer until the other has loaded, as now | The first promise, for the length of a load. Each answer is right for the version that it names, and the command does not confirm until the switch. |
| Refuse after 2 s | The second. A rollback whose files are damaged or out of reach would stop the model for the 300 s of `--load-timeout-s`, and the withdrawn version would then come back anyway. |

The first stays. Release 0.6 documents it, and it gives no wrong answer. An operator who prefers refusals has `undeploy MODEL --force`, whereas one who prefers answers would have nothing. The second was not built, so it has no figures. It needs only a timer in `Follower::choose`, so this is a choice and no proof that the first promise cannot be kept.

**Test.** The expected failure in `tests/test_slow_rollbacks.py`.
