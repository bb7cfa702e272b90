# 7654. One bad file made an album a miss for both versions

**Found by** reading the fix for [7305](7305-a-trial-missed-albums-and-early-refusals.md), which caused it. The test then showed it.

**Cause.** If two versions' inputs differ, a request that is turned away counts as a miss, since the other version might have taken it. An album counts as its worst photo, so one damaged file outweighed all that were answered. That raised both versions' misses, and could hide a bad canary's.

**Fix.** A photo that is `bad_input` decides an album's count only if no other was answered or missed. A batch with `allow_partial` has the same rule.

**Test.** `test_a_bad_file_makes_no_album_the_miss_of_a_canary_with_another_input`.

**Cost.** None.

**Left.** A photo that is `too_large` still makes its album a miss if the inputs differ, since that limit depends on the version.
