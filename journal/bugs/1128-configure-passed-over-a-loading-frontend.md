# 1128. `configure` passed over a frontend that was loading

**How it showed.** An independent check found it. A frontend was cut off from the store while it loaded. `configure` exited 0, though that frontend would answer by the old settings.

**The cause.** The command did not wait for frontends that had not joined.

**The fix.** It waits for those too, and fails if one does not confirm, as [1054](1054-configure-confirmed-for-a-cut-off-frontend.md) has it do for any other.

**The test.** `test_no_setting_is_confirmed_while_a_loading_frontend_lacks_it` in `tests/test_recalls.py` failed before.

**The attack.** An independent check had settings confirmed beside frontends of all three releases that could not load, or had been killed while loading.
