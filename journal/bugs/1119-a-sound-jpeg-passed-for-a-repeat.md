# 1119. A sound progressive JPEG passes for one with a repeat

**How it showed.** An independent check found it while attacking [1102](1102-a-part-of-a-jpeg-came-twice.md). Progressive JPEGs with flat areas and a restart marker every 500 blocks were refused as damaged, in 10 colourings of 25. So was one of 1,709 random sound files.

**The cause.** A scan of colour repeats itself honestly, and the file still decodes with ones in place of that interval's end. We presume that they only lengthen a run of empty blocks.

**The fix.** None was tried. To undo 1102 would answer garbled photos again, which is worse than a refusal. Saving the photo again without those markers avoids it.

**The test.** `test_so_may_a_progressive_one_with_restarts_amid_its_rows` in `tests/test_hostile_photos.py` is expected to fail.
