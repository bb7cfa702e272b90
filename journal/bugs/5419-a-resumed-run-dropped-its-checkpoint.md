# 5419. A resumed run dropped its checkpoint

**Found by.** A review of what the documents admitted at db498c4a.

**How it showed.** A second run of `train` could write a bundle with nothing learned, beside the first run's checkpoint.

**The cause.** Whether to learn was decided again by a stopwatch, in four places.

**The fix.** A checkpoint is the record of that decision, and is always taken up. The search is still repeated, which costs only time.

**The test.** `test_a_resumed_run_takes_up_its_checkpoint_whatever_its_stopwatch_says`.
