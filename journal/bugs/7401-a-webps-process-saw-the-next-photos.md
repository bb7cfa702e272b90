# 7401. A WebP's process saw the next photos

**Found by** a review of what the documents admitted at db498c4a.

**How it showed.** One process decoded a tenant's WebPs for up to two seconds, so a hole in libwebp would have given one file the others. No such hole is known.

**Cause.** The process was kept to save its start.

**Fix.** A decoder reads one file, and is killed and reaped before its rows are used.

**Test.** `test_no_decoders_process_outlives_its_photo`, and `test_a_decoders_process_can_open_no_file_and_takes_no_second_photo`. They replace the two tests of keeping.

**Cost.** 5 to 8 ms of CPU for each WebP of 512 × 512 pixels or more ([7400](../7400-one-photo-for-each-process.md)).
