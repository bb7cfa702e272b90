# 957. Undeployed names kept a frontend from the store

**How it showed.** With the settings of 5,000 undeployed models in a folder store, a frontend spent a core on reading them, and followed no further change. A server did not start within a minute.

**The cause.** A frontend on duty, or a server on a folder, checked each name that was new to it for what an older release had left. Each check lists all names. A folder is read without a pause, so nothing else on that thread ran.

**The fix.** A name with no model is checked only if the store still keeps a deployment for it, which one reading tells for all. Other work runs between checks.

**The test.** `test_thousands_of_undeployed_names_do_not_keep_a_frontend_from_the_store` in `tests/test_proxy_fleets.py` failed without the fix.
