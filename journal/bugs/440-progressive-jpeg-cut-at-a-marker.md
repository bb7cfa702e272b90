# 440. A progressive JPEG that was cut off at a marker got a label

**How it showed.** Given an end marker, a progressive file that had been cut between two scans was always answered, from as little as its first
blurred scan. So was nearly every one that had been cut at a restart marker.

**The cause.** The decoder takes an end marker in either place for the end of the image, and the tripwire of entry 244 catches only a
cut within a run of codes.

**The fix.** `photo/scans.rs` counts, on the walk to the end marker that was made already. The scans must give every coefficient its last bit,
and each must have all of its restart markers. The cost is that a progressive file which was shortened on purpose is refused too.
A JPEG of any kind whose last scan is made up with enough zeros, and an end marker, was still answered, until [620](620-zeros-stood-in-for-a-photos-end.md).

**The test.** `test_a_progressive_jpeg_that_was_cut_off_at_a_marker_is_refused` failed without the fix. Of 88 sample photos from cameras and editors,
and 504 that `cjpeg` made with many samplings, scripts of scans and restart intervals, the fix refuses none that was answered before.
