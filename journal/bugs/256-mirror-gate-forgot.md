# 256. A mirror's gate forgot

**How it showed.** A version that had agreed on no mirrored query was promoted without `--force`, after a frontend's restart or while the counts were late.

**The cause.** No counts passed for agreement, and after half a minute they were stored only every 30 s.

**The fix.** The command first asks the frontends for fresh counts. It needs `--force` if there are none, or fewer than 20 since a frontend was lost. So a mirror that had no traffic now needs it too.

**The test.** `test_a_mirror_whose_counts_were_lost_is_promoted_only_by_force` in `tests/test_withdrawals.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.
`a_new_epoch_is_answered_with_the_latest_counts` in `crates/fleet/src/node/trials.rs` covers late counts.

**The attack.** On real processes, `start --replace`, `start --mirror=0`, `canary 0` and `promote --detach` were all refused after a mirror that never agreed. So was `promote` while its frontend was frozen.
