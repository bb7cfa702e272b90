# 682. Release 0.2 dropped a `--most-rebuilt` that `8b21706` had set

**How it showed.** With no command of ours between the two, our earlier value came back ([journal 211](211-older-command-dropped-most-rebuilt.md)).

**The cause.** Only our commands made the copy in `lasting`.

**The fix.** The frontends that drive rollouts make it too, as soon as they hear of the change. It costs each of them one reading of the store for each model when it starts, and for each change of settings.

**What is left cannot be mended.** There may be no frontend of ours that can write, or 0.2 may come first. `8b21706` writes the value to one key, and 0.2 writes that key without it. The store then holds the same whatever the value was, and none of our code has run in between.

**The test.** `test_one_older_release_cannot_drop_what_another_has_set` in `tests/test_commands.py`, which writes the key as `8b21706` does. It failed before, and its case with no frontend is expected to fail.

**The attack.** The real `8b21706` set 0.3, 0.7 and 0 in turn, and a second later the real 0.2 changed another setting. Each value stayed.
