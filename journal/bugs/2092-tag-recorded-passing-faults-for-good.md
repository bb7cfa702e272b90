# `tag` recorded passing faults for good

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** A folder that was away for half a second left 5,709 of 6,000 photos with an `error`. The command exited with 0, and later runs passed them over. So it went with too few descriptors, and with a frontend that lacked libheif.

**Cause.** Every failure became a line, and every line counted as done.

**Fix.** A fault that is not the file's gives no line, and the exit code 1: a read error, a link to nothing (its disk may be away), a limit that a flag raises, or a decoder that fails ten times. No error line counts as done either, so one that is wrong in a way that we have not thought of lasts for one run. The same error again adds no line. `tag` raises its limit of descriptors, and keeps within it. It sends a `Content-Digest`, and believes `bad_input` only the second time.

A video over `--max-body-mb` would fail every run of an ordinary library, so the start of a large file is read to tell whether it is a photo.

**Tests.** `tests/test_tag_resuming.py`.

**Cost.** Each run uploads the files that are no photos twice.
