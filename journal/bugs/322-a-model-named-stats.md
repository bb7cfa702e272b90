# 322. A model named `stats` had no metadata

**How it showed.** `GET /v2/models/stats` gave every model's statistics in its place.

**The cause.** The protocol uses that path for both.

**The fix.** `deploy`, `up` and `train` refuse the name. One that is deployed already serves on, and has its metadata under `/versions/V`.

**The test.** `test_a_model_cannot_take_the_name_of_the_statistics`. It failed without the fix, and the review's reproduction no longer
shows the bug.

**The attack.** An independent attempt only read this fix and its test, and found no fault.
