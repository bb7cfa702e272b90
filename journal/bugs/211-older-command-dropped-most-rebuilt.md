# 211. Release 0.2's commands dropped `--most-rebuilt`

**How it showed.** After 0.2 undeployed a stored version, a confirmed `--most-rebuilt 0` was back at its default.

**The cause.** 0.2 rewrites a model's settings without the fields that it does not know.

**The fix.** A comparison of every stored field found two that 0.2 drops: this one and `rank`. Both now have a copy in a new section, `lasting`,
which every command of ours brings up to date, and which keeps fields that we do not know. The old places are still written, for `8b21706`. The fields that
release 0.3 adds to a record, `offers` and `witnesses`, may be dropped: the first is then read from the manifest, and the second lasts only for one canary.
It costs each node one more watch.

**The test.** `test_the_previous_release_cannot_drop_most_rebuilt` in `tests/test_commands.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.

**The attack.** On real processes, `8b21706`, 0.2 and this release gave orders in turn, which found [journal 527](527-settings-outlived-a-second-undeploy.md). And if `8b21706` changes `--most-rebuilt` and 0.2 drops it before any command of ours has run, our last value came back ([journal 682](682-one-older-release-dropped-what-another-set.md)).
