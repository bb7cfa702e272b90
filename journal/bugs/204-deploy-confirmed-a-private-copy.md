# 204. `deploy` confirmed a copy that no node could see

**How it showed.** Where the shared bundle folder was not mounted, `deploy` made a folder of that name and confirmed. The copy went with the container.

**The cause.** The remembered path was trusted, whatever it held.

**The fix.** A folder to which the store says that bundles were deployed must hold at least one of them, whether it was named or remembered.
To fill a folder that was really lost, make it and first deploy a version that it held. That left a gap, which [journal 520](520-refilling-is-asked-for-by-name.md) closes: an empty mount point
passed for a lost folder if such a version was deployed to it first.

**The test.** `test_deploy_refuses_a_folder_that_only_has_the_bundle_stores_name` in `tests/test_commands.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.

**The attack.** An old copy of the folder and another bucket of the same name both passed. See [journal 520](520-refilling-is-asked-for-by-name.md).
