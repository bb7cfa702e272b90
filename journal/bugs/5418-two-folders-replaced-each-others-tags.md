# 5418. Two folders replaced each other's tags

**Found by.** A review of what the documents admitted at db498c4a.

**How it showed.** With one `--out`, the second folder's `IMG_0001.JPG` took the first one's line.

**The cause.** A line named its photo by a relative path alone, so another photo looked like a changed one.

**The fix.** A line has an `origin`, which is a hash of its folder. Another folder's photo with that path is left, unless `--moved` says that it is the same folder. To refuse the whole run would have broken lines that hold for a folder's copy in a bucket.

**The test.** `tests/test_tag_folders.py`.

**The cost.** 24 bytes a line. Lines from release 0.6 have no origin, and two cards that are mounted at one path have the same. Those are replaced as before, and kept in `FILE.replaced`.
