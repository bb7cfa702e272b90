# 1060. A version that kills the servers which load it

**How it showed.** An independent check of the operator's commands found it. ONNX Runtime trapped on a version's first input. All five servers died, and again at each restart: 228 deaths in 45 s, with the old version's queries refused too.
The rollout would have stopped only after `--load-timeout-s`. A version that does not fit in memory should do the same.

**The cause.** Only a living node can report that a load has failed, and a server that starts loads every live version.

**The fix.** It is partial. Whoever drives a rollout counts the servers that stop before they have loaded its version. At twice the size of the fleet it rolls back, and says why. One power cut does not reach that.
Queries are refused until then, and until the servers have been started once more.

**What is left.** A model's first version has no rollout, so it ends its servers until it is undeployed. `configure --before-deploy --place-on` can try it on one server first.
To be safe, a load would have to be tried in another process. We considered a mark in the cache for a load that never ended, and did not build it. It would also blame the sound versions that were loading at the same time, and a container may lose its cache as it restarts.

**The test.** `test_a_rollout_stops_if_its_version_keeps_killing_the_servers` in `tests/test_new_homes.py` failed before. The test after it shows what is left, and is expected to fail.

**The attack.** On an independent check's secured fleet, the deadly rollout stopped after about 4 s and 16 deaths. But one restarting server also stopped a sound rollout ([1132](1132-one-restarting-server-stopped-a-rollout.md)).
