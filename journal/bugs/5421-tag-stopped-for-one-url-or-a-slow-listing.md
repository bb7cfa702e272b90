# 5421. `tag` stopped for one URL, or for a throttled listing

**Found by.** An independent test of the clients and tools at bcf0bbb2.

**How it showed.** A URL on stdin with a wrong bucket ended every run at that line. A page of a listing that was throttled for 40 s ended a run that had 600 s of patience.

**The cause.** A wrong bucket counted as a fault of the whole store. Ten failures beside other successes counted as one object's fault, even for a listing.

**The fix.** Only a listing makes a wrong bucket fatal, and a listing has no strikes.

**The test.** `test_a_url_with_a_wrong_bucket_leaves_only_itself` and `a_listing_is_repeated_however_often_objects_are_read_meanwhile`.
