# 1136. A missing bundle hid a canary

**How it showed.** An independent check found it while attacking [1122](1122-an-older-server-vouched-for-a-canary.md). An older server that could not fetch a second model vouched, after a wipe, for a version that was only mirrored.

**The cause.** Such a node shows a rollout only by having more bundles than models, and one node that did not was enough.

**The fix.** None may have more. The cost is that one model's rollout also holds up the others' first `deploy`, unless their own release's command is used, as the error says.
The same check found that an ONNX file which 0.2 had deployed now makes another bundle, and so is refused after a wipe. The error now says to deploy the stored bundle's folder.

**The test.** `test_nor_does_a_canary_of_which_one_older_server_lacks_another_model` in `tests/test_lost_stores.py` failed without the fix.

**The attack.** An independent check got past it where no node had the second model. Bundles that failed to load now count too, and the test has that case. Nobody has attacked that.
