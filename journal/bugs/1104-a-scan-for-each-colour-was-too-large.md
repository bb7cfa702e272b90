# 1104. A JPEG with a scan for each colour was too large

**How it showed.** An independent check of the clients found it. A sound baseline JPEG with a scan for each colour was refused as `too_large`, once it was large enough to be decoded reduced.

**The cause.** The decoder keeps such a file's coefficients in four bytes each. We allowed for the two that it takes for a progressive one.

**The fix.** We allow for four, so such a photo also takes more of the memory for photos while it is decoded.

**The test.** `test_a_frontend_gives_the_model_the_pixels_that_training_did` in `tests/test_pixels.py` has such files of three sizes, and failed without the fix.

**The attack.** An independent check's JPEGs of up to 8 megapixels matched training's pixels within one level. One of 12 is refused with the amount of memory that it needs, and none that was answered before is refused now.
