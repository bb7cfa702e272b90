# 1083. A bundle store was recorded by a detour

**How it showed.** An independent check of the operator's commands found it. After `deploy --bundle-store ../share`, no node could fetch the version once the command's working folder was removed. The files were safe.

**The cause.** The path was made absolute, and kept its `..`.

**The fix.** The path is resolved up to its last `..`. Paths that are stored already stay as they are: deploy again to mend one.

**The test.** `test_nodes_need_not_have_the_folder_that_a_deploy_ran_in` in `tests/test_bundle_folders.py` failed without the fix.

**The attack.** An independent check only repeated the case, and it held.
