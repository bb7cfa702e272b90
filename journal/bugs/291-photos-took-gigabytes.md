# 291. Small photos took gigabytes

**How it showed.** Four WebP files of one pixel, or two JPEGs of 500 kB, took a frontend past 1 GiB.

**The cause.** Memory was granted by our reading of a header, and nothing held the decoder to it. A WebP may declare 65,536 groups of codes,
and a JPEG may show us one header and the decoder another.

**The fix.** The allocator counts what each thread holds. A PNG's or WebP's decoder can read no further once it has exceeded its grant, and
a JPEG's is cancelled. That one makes room for the whole image at once, so the header that it has read must first equal ours. Refusing the
allocation itself would abort the process. Counting showed that our estimates for progressive, reduced and very wide JPEGs were low, and
they were raised. It costs an addition for each allocation, which we did not time. The photo fuzzer now fails on memory.

**The test.** `test_a_photo_gets_no_more_memory_than_its_header_asked_for`. It failed without the fix, and the review's two reproductions no
longer show the bug.

**The attack.** An independent attempt sent 600 photos, 96 at a time, from a mix of 13 bombs and very large files. The frontend, on six cores and
with no tenants, peaked at 345 MB, and held 37 MB nine seconds later. Reading the WebP decoder showed no way to give it another size than ours.
