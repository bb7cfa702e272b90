# 520. `deploy` confirmed into an empty mount point, or another bucket

**How it showed.** It was refused there, unless a recorded version was deployed first ([journal 204](204-deploy-confirmed-a-private-copy.md)). An old copy of the folder passed too, and S3 was never checked: another endpoint with a bucket of that name took the bundle.

**The cause.** Deploying a recorded version was taken as the wish to refill a lost folder, and one bundle was proof of the place.

**The fix.** A folder or a bucket must hold every bundle that the store says is there. The one in hand may be missing if another is there. Anything else takes `--refill`, which the error names. Paths are compared with their links followed. Nothing new is stored, so older stores work as they are. The cost is one look for each version, and a flag for whoever removes stored bundles without `undeploy`. A place that no deployed version names cannot be checked, and neither can a whole copy.

**The test.** `test_no_deploy_is_confirmed_into_an_empty_mount_point` and `..._an_old_copy_of_the_bundle_store` in `tests/test_commands.py`, and `..._another_bucket_of_the_same_name` in `tests/test_stores.py`. All failed before. The older test's refill now passes the flag.

**The attack.** Folders that 0.2 and `8b21706` had filled were deployed to, also by a link, and then lost and refilled. Only the deploys into the emptied folder were refused, until it was whole again. With two stand-ins for S3 that had a bucket of one name, the wrong one was refused for a new version, for a recorded one, and with a slash added to the prefix.
