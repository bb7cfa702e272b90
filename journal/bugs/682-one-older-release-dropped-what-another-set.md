# 682. Release 0.2 dropped a `--most-rebuilt` that `8b21706` had set

**How it showed.** With no command of ours between the two, our earlier value came back ([journal 211](211-older-command-dropped-most-rebuilt.md)).

**The cause.** Only our commands made the copy in `lasting`.

**The fix.** The frontends that drive rollouts make it too, as soon as they hear of the change. It costs each of them one reading of the store for each model when it starts, and for each change of settings.

We had called the rest impossible, and two more things could be done. On a folder, servers make the copy too. On etcd, a command or a frontend that finds no `--most-rebuilt` looks for one in the key's last 32 revisions, back to a write that looks like `undeploy`'s. That costs a read for each. Nodes get the value with the next write, and until then use the one before.

**What is left cannot be mended.** On a folder, no node of ours may be running, or 0.2 may come first. On etcd, the history may have been compacted before any of our code reads it. `8b21706` writes the value to one key, and 0.2 writes that key without it. The store then holds the same whatever the value was.

**The test.** `test_one_older_release_cannot_drop_what_another_has_set` in `tests/test_commands.py`, which writes the key as `8b21706` does. It failed before, and its case with no frontend is expected to fail. The two tests after it, of a server and of etcd's history, failed before too.

**The attack.** The real `8b21706` set 0.3, 0.7 and 0 in turn, and a second later the real 0.2 changed another setting. Each value stayed. On a real etcd, the three releases changed the value, undeployed the model and deployed it again in 36 ways, with 0.2 dropping the value each time. The history always gave the latest value, and never one from before the `undeploy`. After a compaction, the copy held. The servers' copy on a folder was only read.
