# 626. A WebP got room for partitions that it lacked

**How it showed.** The photo fuzzer found a file of 126 bytes that took more memory than its header said. A flood of it took a frontend with 32 decoding threads from 29 to 127 MB, none of which was counted.
The five other fuzzers ran for ten minutes each, about a million inputs apiece, and found nothing.

**The cause.** A lossy WebP gives the lengths of its partitions, up to 16 MiB each, and the decoder makes room for one before it reads it. [The allowance](291-photos-took-gigabytes.md) stops a decoder only at its next read.

**The fix.** Those lengths are checked against the file first. Their number is in the arithmetic code, so we read the start of that. To grant every such photo 16 MiB more would have been simpler, but would have
refused a phone's 12 megapixels by default. All of 391 sound files from libwebp and libvpx, with one to eight partitions, are answered. The photo fuzzer then ran 9 million inputs and found nothing.

**The test.** `test_a_webp_gets_no_room_for_partitions_that_it_lacks` in `tests/test_hostile_photos.py` failed without the fix.

**The attack.** None of the sound WebPs in [that attempt](620-zeros-stood-in-for-a-photos-end.md) was refused.
