# 7306. Decoders took a frontend past the chart's memory

**Found by** an independent test of limits at db498c4a.

**How it showed.** Three large AVIFs and many tenants' smaller ones took a frontend's cgroup to 3,048 MiB, against a promised 2,816, and the kernel killed a process.

**Cause.** Originals and smaller photos each had three times `--max-heif-mb`. A mirror's decoders were not counted at all.

**Fix.** All of them together have three times that, shared among tenants by [7300](../7300-a-tenant-has-a-part-of-what-the-others-leave.md). Background work and mirrors keep to the first five twelfths, which leaves room for the largest live photo. A half, which we tried first, did not. Photos that are decoded in the frontend's own process have the same rule.

The same uploads now take 1,745 MiB at most. Since the third original waits, the smaller photos were sent once two were being decoded.

**Test.** `all_tenants_photos_together_stay_within_what_the_chart_allows`, `one_tenant_leaves_room_for_anothers_original` and `background_work_leaves_room_for_the_largest_live_photo`.

**Cost.** Three originals of the largest size are no longer decoded at once, and a large background photo waits while live ones hold much.

**Left.** Each decoding thread may take 4 MiB uncounted, and each tenant has threads of its own. The limit comes from the flags, and not from the cgroup.
