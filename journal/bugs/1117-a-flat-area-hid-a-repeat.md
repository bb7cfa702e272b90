# 1117. A flat area hid a later repeat

**How it showed.** An independent check found it while attacking [1102](1102-a-part-of-a-jpeg-came-twice.md). Of 20 JPEGs with a white sky, long restart intervals and 4 KiB twice further down, nine were answered. It was new with the search for flat areas.

**The cause.** Only the first suspect interval is tried, and the sky's came first.

**The fix.** An interval with a repeat goes before one that is only flat.

**The test.** `test_a_flat_area_hides_no_repeat_after_a_later_restart` in `tests/test_hostile_photos.py` failed without the fix.

**The attack.** All 200 of an independent check's baseline JPEGs with 4 KiB twice were refused. Progressive ones with a white sky still pass, 16 times in 20.
