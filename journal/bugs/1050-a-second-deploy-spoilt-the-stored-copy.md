# 1050. A second `deploy` could spoil the stored copy

**How it showed.** An independent check of the operator's commands found it. A stored version was deployed again, and the next build landed in its folder while the command waited for etcd.
The command failed, but the new files had replaced the stored ones, and the original was gone too.

**The cause.** The bundle was verified when it was opened, and its files were read again for the upload with no check. Only the reading back noticed.

**The fix.** Each file's bytes are checked just before those same bytes are stored, and the manifest's against the digest. It costs one more hash of each file.

**The test.** `a_folder_that_changes_under_a_second_deploy_does_not_spoil_the_stored_copy` in `crates/fleet/tests/fleet/disks.rs` failed before.

**The attack.** An independent check repeated the case on a secured store, and it held.
