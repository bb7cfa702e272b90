# 5412. Invalid JPEGs and WebPs were answered

**Found by.** A review of what the documents admitted at db498c4a.

**How it showed.** A flipped bit could leave bytes before a JPEG's restart marker, or make a WebP run one byte past a partition. Both were answered with other pixels.

**The cause.** We allowed the first for webcams. Our WebP decoder makes up a byte at the end of each partition, and we gave libwebp one too.

**The fix.** Only padding may come before a restart marker. A WebP gets [no byte that it does not have](../5401-which-damaged-photos-are-valid.md).

**The test.** `test_stray_bytes_may_not_come_before_a_restart_marker` and `test_a_webp_whose_data_runs_past_an_end_is_refused_as_libwebp_does`.

**The cost.** Frames from webcams that write such bytes are refused until they are saved again. We had none to try.
