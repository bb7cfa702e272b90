# 7305. A trial saw only albums' first photos, and no refusal before dispatch

**Found by** independent tests of the clients, and of clients' records, at db498c4a.

**How it showed.** A canary that missed half of every album was promoted, and so was one that refused every large photo. A mirror reported full agreement from albums' first photos.

**Cause.** Later photos were pinned to the first one's version, and a pinned request is no part of a trial. And whatever ended before dispatch was taken for a request that either version would turn away.

**Fix.** All photos carry the album's entry. Each is drawn for the mirror, and any one that is missed makes the album a miss. A request counts from when it has been parsed, so a refusal while it is decoded or waits for memory is its version's miss. A photo that is refused unread is left out only if the other version's time would not have fitted either.

| Not chosen | Why |
|---|---|
| Count each photo as a request | The judge takes requests to be independent. One stall in an album of 256 would pause a sound canary, and one good album would pass for evidence. |
| Count every refusal, whatever the other version would do | Originals that are hopeless for both would raise the old version's share, and so hide a canary's misses. |

**Test.** `test_an_album_is_a_canarys_miss_whichever_photo_it_fails_on`, `test_a_photo_that_leaves_only_the_canary_no_time_is_its_miss` and `test_a_mirror_sees_every_photo_of_an_album`.

**Cost.** A mirror copies its share of all photos, and so does more work under albums. A frontend that sheds requests counts them for both versions, which can pause a sound canary as other trouble does.

**Left.** If the old version already misses a photo in most albums, a canary that misses more of each looks the same. That holds for batches too.
