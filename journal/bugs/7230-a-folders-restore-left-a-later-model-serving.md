# 7230. A folder's restore left a later model serving

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** After a copy of a folder store was put back, a model that it lacked went on answering, even after `sync --restored`.

**Cause.** That command did nothing for a folder, and nodes keep a model that merely vanishes.

**Fix.** It records the restore in a key of its own.

**Test.** `test_a_restore_of_a_folder_ends_a_model_that_came_later`.
