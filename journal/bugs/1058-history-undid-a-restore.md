# 1058. etcd's history brought back a setting that a restore had removed

**How it showed.** An independent check of the operator's commands found it. `--most-rebuilt 1` was undone by putting a backup's keys back. After an unrelated `configure` it was in force again.

**The cause.** The search for a value that release 0.2 has dropped ([682](682-one-older-release-dropped-what-another-set.md)) stopped only at an epoch above the present one. Once the epoch had caught up, it went on across the restore.

**The fix.** It goes back only while each write has kept the epoch or added one.

**The test.** `test_etcds_history_brings_back_no_setting_that_a_restore_has_removed` in `tests/test_lost_stores.py` failed before.

**The attack.** An independent check repeated the case on a secured store, and it held.
