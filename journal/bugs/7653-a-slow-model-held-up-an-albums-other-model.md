# 7653. In an album, a slow model had a quick one's photos refused

**Found by** an independent test of [7301](../7301-an-album-is-bounded-as-a-whole.md), which caused it.

**How it showed.** A model that answers an album of 40 in 80 ms refused 9 of them when a slow detector was listed beside it.

**Cause.** Only so many photos may be held decoded, and a photo kept its room until all of its models had ended.

**Fix.** Each model has its own room for that many rows, so the memory is the same. A photo is decoded for all models that have room for it. It waits for the others for an eighth of its time, and after that a model that is behind has it decoded again.

Allowing all photos at once when they fit would have mended only small albums. With no wait at all, two models of like speed would have had most photos of a long album decoded twice. Neither was built.

**Test.** `test_a_slow_model_holds_up_none_of_an_albums_photos_for_another`.

**Cost.** A long album may be decoded once for each model. We did not time this with a real model.

**Left.** A model that needs over seven eighths of its time for the album can still be made late by that wait.
