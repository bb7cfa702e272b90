# 201. `train` destroyed files in `--out`

**How it showed.** With `--out` at the user's own experiment, `train` deleted `checkpoint.pt`, overwrote `report.png`, and with `--serve
int8` the model that it was given. It exited 0.

**The cause.** The only check was that the folder had no manifest. Files were then written and removed by name.

**The fix.** `train/folder.py` now does every move and removal there. A folder that holds anything but an unfinished run is refused before
any work. A checkpoint is known by its content, so those of earlier releases still resume, and is checked again before it is replaced or
removed. All else is drafted in `.tailcut-drafts`, under a lock, and moves out only to names that are free. If one is taken by then, the
finished bundle waits there for the same command. The cost is that a log can no longer be kept in `--out` while training runs. The other
writes in `python/` and `crates/bundle` all go to fresh temporary folders.

**The test.** `tests/test_train_folders.py`. Its tests of the user's files and of two runs failed without the fix, and the review's two
reproductions no longer show the bug.

**The attack.** An independent attempt ended real runs with SIGKILL and with Ctrl-C, with `--out .`, and ran the same command again. Both resumed, and
left only the bundle. It read the Makefile's and the README's commands, which all name a new folder, and did not run them.
